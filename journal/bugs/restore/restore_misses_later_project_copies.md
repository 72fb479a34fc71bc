# A restore discards later copies of its own reset replica

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A backup from the middle of `protect PROJECT:` was restored without a flag, and the saved copy was gone.

**Cause.** The restore compared only the last stripe ID, which rises at the reservation, and the snapshot IDs.

**Fix.** If those are equal, it looks up each copy of the reset replica in the backup.

**Cost.** One pass over the copies of each reset replica that is ahead of the backup.

**Tests.** `TestLinkedCopyIsALaterSave`, `test/reproductions/loss/restore_misses_later_project_copies.py`.

**Since version 4**, `TestCopyThatCommitsAfterTheBackupIsRestored` replaces the script.
