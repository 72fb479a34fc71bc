# A path that one batch added and then deleted stayed in the index

**Found by.** A reading of the code (a model).

**How it showed.** Only in a unit test. It needs a path that changes its type and vanishes within one scan.

**Cause.** The index applies a batch's deletions first, and the stat cache applies its changes in order, so no later
scan would remove the entry.

**Fix.** A deletion removes the earlier additions of its path from the batch.

**Cost.** None.

**Test.** `TestLastChangeOfAPathCounts`.
