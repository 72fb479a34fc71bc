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

**Cost.** `compact` exits with code 4 until the next export, for at most 7 days. An erasure, a narrowing or a re-saved
file does not wait, so an older exported backup can still lose the neighbours of such data. Replaying switches from
the fragments would close that, and was not tried.

**Tests.** `TestSourcesStayForTheLastExportedBackup`, `TestDeletedStripeDiffersFromAMovedOne`,
`test/reproductions/loss/restore_after_compaction_loses_saved_files.py`.
