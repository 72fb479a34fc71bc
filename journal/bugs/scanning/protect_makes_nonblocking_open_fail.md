# A protect makes a nonblocking `open` fail (shortened, but open)

**Found by** an independent test, with the script `protect_makes_nonblocking_open_fail.py`.

**Symptom.** A program rewrites a file of 60 MiB, and opens it with `O_NONBLOCK`. During a protect, that fails with `EWOULDBLOCK` for about 70 ms.

**Cause.** The capture of a file that keeps changing holds a read lease while it reads the whole file.

**Fix.** Most of that time went to page faults and the search for credentials. A first read without the lease now maps the buffer and fills the page cache. Under the
lease the file is read in concurrent parts of 4 MiB, and the search follows in memory. In three protects at a load average of 240, the failures lasted 64, 60 and 80 ms
before, and at most 1.9 ms afterwards. A second run had 3.6 and 6.8 ms, so the script, which allows one failure above 5 ms, can still fail under load.

**Cost.** A captured file of over 4 MiB is read twice. The first form of this fix [saved such files unstable](large_file_between_writers_is_saved_unstable.md).

**Remaining.** An `open` with `O_NONBLOCK` within that time still fails, and on an overlay the lease also covers a tick and a second read. The lease is what proves that the copy is one version. Releasing it when a writer asks would fail every capture of a file that is written
more often than it can be read, also for writers that simply wait, and such files would get only unstable copies. A reflink under the lease would take microseconds,
but needs write access to the file system, and XFS or Btrfs.

**Tests.** `TestCaptureSearchesForCredentialsAfterItsLease`, and the expected failure `TestNonblockingOpenSucceedsDuringACapture`.
