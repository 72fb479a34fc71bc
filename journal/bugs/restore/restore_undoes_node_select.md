# A restore undoes `node select`

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After a backup, a store restarted and was cloned, and the clone was selected. After the restore, the fenced
original took the epoch with its stale disks, and the clone was refused. Without the restart, the selection held.

**Cause.** The restore took no epochs from the later replicas, and accepted any copy whose own epoch exceeded the backup's.

**Fix.** It takes each node's later record. For a restore without a replica, a copy also says that it has had no epoch since its
refusal, and its higher epoch then does not count.

**Tests.** `TestFencedCopyStaysFencedAfterARestore`, `test/reproductions/wrong/restore_undoes_node_select.py`.

**Regression test.** `TestRestoreKeepsTheSelectedCopyOfAStore` in `test/regressions`.
