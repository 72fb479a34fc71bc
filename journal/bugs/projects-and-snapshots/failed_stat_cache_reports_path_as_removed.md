# `protect NAME:PATH` exits 3 for a path that it has saved

**Found by** an independent test of the core (a model), in a recorded run with full disks.

**Trigger.** The agent's state disks run out of inodes now and then, so that the stat cache is replaced between a scan and its staging.

**Got.** "does not exist, or is excluded; the new snapshot records its removal". The snapshot was exact.

**Cause.** The absence of a record counted as the absence of the path, also in a failed cache and in its empty replacement.

**Fix.** A cache shows an absence only once it is reconciled with the index. Otherwise the index and the file system decide.
`archive --older-than` made the same inference for a file that has become too new, and now names that file in doubt; that
case was found by reading, and has no test. The other callers only choose a path to try, or a file to scan again.

**Cost.** One more read of the cache for each protect of a path.

**Test.** `TestOnlyAReconciledStatCacheShowsTheAbsenceOfATarget`, which failed before the fix. The tester's script then had 448
protects with exit code 0 beside 102 errors of the cache.
