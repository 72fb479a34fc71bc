# Disks that move quickly to another store are not adopted until the next periodic reconciliation

**Found by** an independent test of the operator's tools (a model).

**Trigger.** plain use, at 7cabc62. The new store starts before the old one is marked as down (10 s), as
with a script or a shared disk shelf.

**Expected.** it serves the groups within seconds.

**Got.** after 45 s it serves none, so each of those stripes has lost a site. By the code that lasts for the pause
between reconciliations, 1 to 30 minutes.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** internal/server/store/adoption.go, needsReconciliation reacts to new damage and to restores, but
not to another store of the site going down.

**Same mistake elsewhere.** after a restore, groups that the backup places at a site that becomes unreachable only
later (not run).

**Fix.** A reconciliation that finds a group of another store is repeated with the backoff of unconfirmed disks,
which doubles from 1 s to the periodic pause.

**Test.** `TestGroupOfAnotherStoreIsExaminedAgainBeforeThePeriodicPass`, which fails without the fix, and
`test/reproductions/other/moved_disks_wait_for_reconciliation.py`.

**Regression test.** `testMovedDisksAreServedPromptly` in `test/regressions`.
