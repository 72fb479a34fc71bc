# The runbook cannot replace a hung disk

**Found by** an independent test of stores and repair (a model).

**Trigger.** ordinary fault. A fragment disk hangs and `status` warns `disk_hung`. Follow the runbook: `umount
--lazy`, mount a new disk at that path, `disk replace ID`.

**Expected.** exit code 0, and the warning ends.

**Got.** exit code 4, "the store has not yet reported disk". `disk_hung` stays, and the new disk is unused while the
old call is blocked.

**Runs.** 2 of 2 with a FIFO as the probe file, and 1 of 1 with a frozen ext4 loop mount; 2 of 2 controls (the call
returns; the file system is thawed) passed.

**Cause.** the path's only monitor goroutine (internal/server/store/monitor.go:62) is blocked on the old
disk, and disk.go:160 refuses every other check of that path. Inferred from the code.

**Same mistake elsewhere.** none checked. The runbook says that Linux cannot end a process that is blocked on a
disk, so a restart may not help.

**Fix.** While a disk hangs, a second goroutine looks up its path. Once another directory is there, or none, the
path gets a new disk record and monitor. A lookup can block too, so another starts only after a change of the mount
table, and at most 64. The old record loses its lock, so a write that resumes is not acknowledged. A first version
treated a disk that was never locked as unmounted, which would have leaked a thread every 30 s.

**Test.** `TestHungDiskIsReplacedWhileItsCallIsBlocked`, which fails without the fix, and
`test/reproductions/hang/hung_disk_cannot_be_replaced.py`.
