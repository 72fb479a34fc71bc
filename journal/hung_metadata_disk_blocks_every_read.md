# One hung metadata disk blocks reads at its site, without failover

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. A FUSE mount that never answers covers one metadata disk, so path lookups hang. The
core has an open audit segment.

**Expected.** `cat` succeeds after about 10 s.

**Got.** exit code 4 after 60 s: "no core answered". Either disk does it. With one hung disk at each of five sites,
the durable copy is unreadable too.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/base/mirrorlog/writer.go:75 calls `os.Stat` without `diskguard`, while
internal/server/core/audit/audit.go:85 holds `writeMutex`. Every `Append` waits at audit.go:139. Confirmed by
goroutine dumps. The core still answers other calls, and the client stays with it.

**Same mistake elsewhere.** internal/network/config/spare.go:29; internal/server/core/backup/archive.go:50.

**Status: open.** No fix has been tried yet. Suggested: possible. Guard the `Stat`, outside the mutex. Bound
`Append`, so that the client fails over.

**Test.** `test/reproductions/hang/hung_metadata_disk_blocks_every_read.py`, an expected failure.
