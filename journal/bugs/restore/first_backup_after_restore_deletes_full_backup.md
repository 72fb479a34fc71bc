# Backups after a restore delete those of the earlier history

**Found by** an independent test (a model).

**How it showed.** After the restore of an older export, the first `archive` deleted, at every site, the only backup with a later
archive.

**Cause.** The removal of intermediate backups ignored histories. So did the limits of 7 backups and of a quarter of the disk.

**Fix.** All three select from `listRemovableFiles`, which omits the backups of other histories until the restore is released.

**Cost.** Up to 7 more backups for each unreleased restore. A new one still takes at most half of the free space.

**Test.** `TestBackupsOfAnEarlierHistoryStayUntilTheRelease`. The script is `first_backup_after_restore_deletes_full_backup.py`.
