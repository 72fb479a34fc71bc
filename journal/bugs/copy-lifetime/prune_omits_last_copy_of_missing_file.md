# A prune silently releases the only copy of a missing file

**Found by** an independent test.

**How it showed.** Every snapshot was incomplete, and a disk failed. `snapshot prune` counted no last copy, and deleted the copies of that disk.

**Cause.** The count took an index entry for an original, but the index keeps what the agent cannot read.

**Fix.** From federation version 5 on, the proposer names the last snapshot with a copy of each missing file, and the prune keeps it. The command
order rejects the prune if a snapshot commits meanwhile. Under version 4, such files count as last copies.

**Cost.** One more scan of the tree before a prune whose last snapshot is incomplete.

**Tests.** `TestPruneKeepsTheLastCopyOfAMissingFile`, `TestIndexEntryOfAMissingFileIsNoOriginal`, and the script `prune_omits_last_copy_of_missing_file.py`.
