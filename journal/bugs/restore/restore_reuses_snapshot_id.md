# After `core restore`, a recorded snapshot ID names another tree

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. `core backup`; `protect` prints snapshot 2; restore; edit; `protect`.

**Expected.** `fetch --snapshot 2` returns the recorded tree or an error.

**Got.** the second `protect` also prints 2, and the fetch exits 0 with the later content.

**Cause.** The next ID followed the backup's last one.

**Fix.** Under version 3 it also exceeds the restore's log index.

**Cost.** IDs have 13 digits after a restore.

**Tests.** `TestRestoreKeepsPrunedSnapshotsAndSkipsLostIDs`, `test/reproductions/wrong/restore_reuses_snapshot_id.py`.

**Regression test.** `testRestoreReusesNoSnapshotID` in `test/regressions`.
