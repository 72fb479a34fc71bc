# Restoring a backup from before a compaction loses files saved before that backup

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. Protect three files, `core backup`, `compact`, delete the originals, restore by the
runbook.

**Expected.** the files, or a refusal of the backup.

**Got.** `core restore` exits 0. Three of three stripes are unreadable, and `fetch` restores nothing: "the durable
copy is lost".

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/server/core/durabilityservice/replaced_stripes.go:52 deletes sources once three cores
hold a later backup; exported and older backups are ignored. Inferred.

**Same mistake elsewhere.** automatic compaction, and each core's six older backups (not run).

**Status: open.** No fix has been tried yet. Suggested: possible. Record each exported backup's log index, and keep
sources without garbage until those backups are superseded or seven days old. Erasures and narrowings cannot wait:
store the switch record with the target's fragments, which a restore already preserves, and replay it. At least,
`core restore` should refuse a backup older than a deletion that stores report.

**Test.** `test/reproductions/loss/restore_after_compaction_loses_saved_files.py`, an expected failure.
