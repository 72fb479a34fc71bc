# A fetch crashes at a low limit on threads

**Found by** a tester (a model), on 359f116d.

**Symptom.** With `ulimit -u 50`, a fetch of 3,000 small files to exFAT on FUSE ends with the runtime's "failed to create new OS thread". A limit of 100 suffices.

**Cause.** Up to `maxFsyncCount`, 64, workers sync and rename files, and each blocked call occupies a thread. In the crash, all but a few of the goroutines of the output directory in system calls were those workers.

**Fix.** Package `threadlimit` gives `GOMAXPROCS` a quarter of `RLIMIT_NPROC`, and the syncs and the writes of a fetch an eighth each.

**Cost.** Fewer concurrent syncs below a limit of 512. The user's other processes count against the same limit, and a cgroup's `pids.max` is not read.

**Tests.** `TestSharesLeaveHalfOfALowLimit` checks the shares. The original script, which needs root and exFAT, passes with a limit of 50.
