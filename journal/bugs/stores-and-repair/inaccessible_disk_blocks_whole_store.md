# One disk without permissions stops the repair of the store's other disks

**Found by** an independent test of stores and repair (a model).

**Trigger.** ordinary faults. An empty spare disk gets mode 000 (as with a wrong owner). Another disk fails; a
second, working spare exists.

**Expected.** the inaccessible disk costs only itself, and the failed disk is rebuilt on the working spare.

**Got.** every local repair fails with `identify ".../fragments/0/1": permission denied`, five times in 45 s. `disk
list` shows the inaccessible disk as `up`.

**Runs.** 2 of 2; 1 of 1 control passed.

**Cause.** internal/server/store/disk.go:171 keeps the disk writable. Each write first calls
`removeDeadFiles` on all writable disks, and view.go:205 fails it for any one. Confirmed by the store's log.

**Same mistake elsewhere.** uploads, corrections and repairs from other sites use the same call; so do
group_writer.go:105 and `findGroups` in effect (inferred). The documented limit ("a warning and no repair") covers
only that disk.

**Fix.** The disk now fails, as in unmounted_disk_keeps_margin.md, so writes and placement leave it out.

**Test.** `TestInaccessibleDiskFailsUntilItIsAccessible`, which fails without the fix, and
`test/reproductions/hang/inaccessible_disk_blocks_whole_store.py`.
