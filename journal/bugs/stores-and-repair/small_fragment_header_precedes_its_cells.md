# A small fragment's header can reach the disk before its cells

**Found by** a review of the code (a model).

**How it showed.** By reading, and then in a recording of the store's file operations: a fragment of fewer than 16 rows
got its cells, its final header and only then a sync. It was not reproduced on a real file system.

**Cause.** Reconciliation trusts a complete header in a file of the right size. Small fragments relied on the file system
to extend a file only after its data, which POSIX does not require. An image taken during the upload, and restored after
the commit, could then count as intact until a read or the scrub.

**Fix.** Every fragment that is written under its final name has its cells synced before its header is completed.

**Cost.** One more `fsync` in sequence for each small group, on all its disks at once. It was not timed.

**Test.** `TestCompleteHeaderFollowsASyncOfTheCells`, which fails without the fix.
