# The backup of an undone restore undoes an `unpublish` and a transfer

**Found by** an independent test of the fixes of restores (a model).

**How it showed.** After a restore was undone, an owner unpublished a collection and transferred a project. The restore of a backup of
the undone history, with both `--allow` flags, reverted both, although every node had survived.

**Cause.** That of [the revived credentials](backup_of_undone_restore_revives_credentials.md): the later changes had lower log indexes.

**Fix.** Such a restore repeats each transfer, unpublication and contributor's withdrawal of the newest directory that the backup's
history lacks, whatever its index. It still takes nothing from the replicas, and says so, like a restore without any.

**Tests.** `TestBackupOfAnUndoneRestoreTakesALaterUnpublication`, `test/reproductions/access/undone_history_backup_undoes_unpublish.py`.
