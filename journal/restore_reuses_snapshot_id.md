# After `core restore`, a recorded snapshot ID names another tree

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. `core backup`; `protect` prints snapshot 2; restore; edit; `protect`.

**Expected.** `fetch --snapshot 2` returns the recorded tree or an error.

**Got.** the second `protect` also prints 2, and the fetch exits 0 with the later content.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/state/durability/snapshot_stage.go:276 uses `LastSnapshotId + 1`; restore.go:42
advances only stripe IDs. Inferred.

**Same mistake elsewhere.** project item versions in S3 continuation tokens may also repeat (not run).

**Status: open.** No fix has been tried yet. Suggested: possible. Keep a separate lower bound for new snapshot IDs,
set to the restore's log index as for stripe and publisher IDs. A lost ID then exits 3.

**Test.** `test/reproductions/wrong/restore_reuses_snapshot_id.py`, an expected failure.
