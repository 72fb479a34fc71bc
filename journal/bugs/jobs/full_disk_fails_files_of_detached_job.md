# A briefly full disk fails files of a detached job for good

**Found by** a tester (a model), as a lead without a script.

**Symptom.** A detached job ended with exit code 4 for two files while the agent's disk was briefly full.

**Cause, by reading.** The block tree of a large file is in the stat cache. When that failed, the upload recorded its error as a failure of the file, and a job repeats only an attempt that fails as a whole.

**Fix.** `statcache.ErrFailed`, which now also covers a cache that cannot be created, ends the attempt as unavailable.

**Cost.** The attempt's uncommitted stripes are sent again.

**Test.** `TestFailedStatCacheFailsTheJobAsUnavailableAndNoFile` injects the error. The case was not repeated on a full disk.
