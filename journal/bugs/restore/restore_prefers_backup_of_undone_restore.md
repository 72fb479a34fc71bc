# A restore recommends the backup of an undone restore, and loses every later copy

**Found by** a review of the order of backups (a model), and reproduced on real processes.

**How it showed.** A core took its own backup during a mistaken restore, which was then undone. At a later failure,
`core restore` refused a current backup and named that one as later. Its restore needed no flag, exited 0, and lost a
confirmed copy.

**Cause.** A restore compares log indexes, and those of an undone history exceed all of the true one. No witness seemed
to be ahead of that backup, so none was consulted either.

**Fix.** A core reports its newest backup of a history that its directory continues, by the rule that already voids the
credentials of an undone restore. Reset replicas are chosen by the same rule. `core restore` refuses a backup of another
history: always if a node has abandoned it, since no revocation could cover its credentials, and otherwise without both
`--allow-data-loss` and `--allow-unknown-restrictions`, which a site that returns from an old image needs. Those flags
[later came to cover both cases](undone_history_backup_has_no_override.md).

**Tests.** `TestBackupOfAnUndoneRestoreIsRefused`, `TestNewestBackupIsNotOfAnUndoneRestore`, and
`test/reproductions/loss/restore_prefers_backup_of_undone_restore.py`.
