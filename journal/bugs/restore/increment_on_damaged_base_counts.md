# An increment on a damaged base counts for an archive or a compaction

**Found by** reading, and then run with one flipped bit in a base.

**Cause.** A core checked only the presence and size of the base, which can be a day old. No restore accepts such an increment.

**Fix.** Each increment first verifies its base, past the page cache. Otherwise the core reports no backup until it has a full one.
So every backup that counts was written or verified after the log entry for which it counts.

**Tests.** `TestBackupOfACompactionHasOnlyTheChangesAndRestoresThem`, `TestBaseOfAnIncrementMustHaveTheWrittenBytes`.
