# No flag restores the only backup of copies that were saved before a restore was undone

**Found by** an independent test of [the refusal of such backups](restore_prefers_backup_of_undone_restore.md), which caused it (a model).

**How it showed.** A file was saved after a restore, a backup was exported, and the restore was undone. `core restore` then refused that
backup with both `--allow` flags, although no other had the copy, and its fragments existed.

**Cause.** The refusal had no override, because the revocations of the continued history do not cover the backup's credentials.

**Fix.** Both flags together override it, as for a history that no node knows. The refusal says that copies and revocations are discarded.

**Tests.** `TestBackupOfAnUndoneRestoreIsRefused`, whose last assertion required the lack of an override, and
`test/reproductions/loss/undone_history_backup_has_no_override.py`.
