# Restoring a backup from before a compaction loses files saved before that backup

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. Protect three files, `core backup`, `compact`, delete the originals, restore by the
runbook.

**Expected.** the files, or a refusal of the backup.

**Got.** `core restore` exits 0. Three of three stripes are unreadable, and `fetch` restores nothing: "the durable
copy is lost".

**Cause.** Nothing recorded exported backups, and a restore asked no store.

**Fix.** `core restore` lists the stripes of the stores, and refuses a backup whose stripes are gone. Under version 3
the log records the last export, and merged sources stay for it.

**Cost.** `compact` exited with code 4 until the next export, for at most 7 days, and an erasure did not wait.
[Copies of the targets' manifests](exported_backup_loses_files_after_erasure.md) have since replaced most of that wait.

**Tests.** `TestSourcesStayForTheLastExportedBackup`, `TestDeletedStripeDiffersFromAMovedOne`,
`test/reproductions/loss/restore_after_compaction_loses_saved_files.py`.
