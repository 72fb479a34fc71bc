# A restore is refused for another federation's backup

**Found by** a review of `core restore` (a model).

**How it showed.** Another federation's metadata disk was mounted at a running core. `core restore` refused the newest backup, and
told the administrator to restore the one on that disk.

**Cause.** A core reported its newest backup by sequence number, whatever its federation, so that one also hid the core's own.

**Fix.** It skips the backups of other federations.

**Tests.** `TestNewestBackupIsNotOfAnotherFederation`, `test/reproductions/wrong/restore_names_backup_of_foreign_disk.py`.

**Regression test.** `TestDiskOfAnotherFederationIsIgnored` in `test/regressions`.
