# After the upgrade, a disk that holds only deleted fragments counts as failed

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. Under 35c7da3, a disk's last stripe expires while its store is stopped. The store
starts with this release.

**Expected.** the disks work, and the fragments are deleted.

**Got.** after 75 s, three healthy disks are still failed (`disk_refused`) and keep the expired fragments. When five
sites stopped before their deletion pass, 15 disks failed and `protect` exited 6. A live fragment in the disk's
sample should avoid it.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** internal/server/store/binding.go:133-154 accepts an unbound disk only if a live manifest
matches; it ignores the store's registered disk IDs and the deletion queue. Confirmed by the message.

**Same mistake elsewhere.** a disk with only orphans of an interrupted write (not run).

**Fix.** An unbound disk is also accepted if the core has queued a deletion for its ID at this store. Aborted writes
queue deletions too, so that covers a disk with only orphans. The store asks for that disk by its ID, because the
ordinary listing omits a disk that was absent at the store's start and so counts as failed (`TestDeletionsOfFailedDiskAreListedByItsID`).

**Test.** `TestUnboundDiskIsKnownByItsQueuedDeletions`, which fails without the fix, and
`test/reproductions/other/upgrade_fails_disks_with_pending_deletions.py`.

**Regression test.** `testQueuedDeletionsOutlastUpgrade` in `test/regressions`.
