# A fetch crashes at a low limit on threads (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** With `ulimit -u 50`, a fetch of 3,000 small files to exFAT on FUSE ends with the runtime's "failed to create new OS thread". A limit of 100 suffices.

**Cause, inferred.** Up to `maxFsyncCount`, 64, calls of `fsync` block at once on a slow file system, and each occupies a thread.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/fetch_crashes_at_thread_limit.py`, which is expected to fail.
