# A failed `core backup` lets a compaction delete what the last good one needs

**Found by** an independent test of the operator's tools (a model).

**Trigger.** ordinary fault, on main at 4627aaa. `core backup`, `compact`, a second `core backup` that cannot write
its file (a full destination), `compact`; later a restore of the only exported backup, with --allow-data-loss.

**Expected.** its files are readable, as without the failed run.

**Got.** "the durable copy is lost". The cores' own backups would still have it, if their disks survive.

**Runs.** 3 of 3; 1 of 1 controls passed.

**Probable cause.** internal/server/core/administration, BackUp calls recordExport once the last chunk is sent,
before the client has written, synced and renamed the file.

**Same mistake elsewhere.** the export is recorded after the snapshot, so a restored state does not protect the
backup that it came from; and every exported backup is behind by that entry (read).

**Status: open.** No fix has been tried yet. Suggested: let the client record the export with a second call, after
WriteFile has succeeded.

**Test.** `test/reproductions/loss/failed_backup_releases_replaced_stripes.py`, an expected failure.
