# A protect makes a nonblocking `open` fail (open)

**Found by** an independent test, with the script `protect_makes_nonblocking_open_fail.py`.

**Symptom.** A program rewrites a file of 60 MiB, and opens it with `O_NONBLOCK`. During a protect, that fails with `EWOULDBLOCK` for about 70 ms.

**Cause.** The capture of a file that keeps changing holds a read lease while it reads the whole file.

**Considered, not built.** The lease is what proves that the copy is one version. Releasing it when a writer asks would fail every capture of a file that is written
more often than it can be read, also for writers that simply wait, and such files would get only unstable copies. A reflink under the lease would take microseconds,
but needs write access to the file system, and XFS or Btrfs.

**Test.** The script, in `test/knownissues/wrong`.
