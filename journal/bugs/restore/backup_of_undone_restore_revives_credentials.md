# The backup of an undone restore revives revoked credentials

**Found by** a review of [the override for such backups](undone_history_backup_has_no_override.md) (a model).

**How it showed.** A restore was undone, and a user's credentials were revoked. A backup of the undone history was then restored with
both `--allow` flags. The revoked profile read its files, although every gateway knew of the revocation.

**Cause.** A restore takes restrictions only from directories with a higher version than the backup's, and the versions of the undone
history exceed all those of the continued one.

**Fix.** Such a restore takes the expulsions, revocations and disabled users of the newest directory. The two histories' generations
have no order, so each revocation that the backup has not inherited covers all earlier credentials of its name.

**Cost.** Credentials that followed such a revocation must be issued again.

**Tests.** `TestBackupOfAnUndoneRestoreTakesTheRevocationsOfTheContinuedHistory`,
`test/reproductions/access/backup_of_undone_restore_revives_credentials.py`.
