# `unprotect --undo` keeps pruned versions beyond their retention period

**Found by** an independent test of durable copies (a model).

**Trigger.** plain use. `snapshot prune --keep-last 1`; `unprotect survey:results` before the pruned snapshot's
retention period ends; `unprotect --undo` after it has ended.

**Expected.** the version that only the pruned snapshot had is deleted.

**Got.** its bytes are still in a committed stripe after three retention periods and a `compact` that exits 0,
although `snapshot list --all` no longer has the snapshot.

**Runs.** 3 of 3; 2 of 2 controls (undo before the period ends) passed.

**Probable cause.** internal/state/durability/snapshot_sweep.go:130 skips released copies and schedules no later
sweep. internal/state/durability/release.go:81 cancels the release of every copy, referenced or not, and schedules
none either. The copy stays until an unrelated sweep of the collection. Inferred from the code; matches the control.

**Same mistake elsewhere.** an undo between a sweep and the deletion pass revives the swept copies too (not run).

**Status: open.** No fix has been tried yet. Suggested: call `scheduleSweep` when `updateCopies` cancels a release.

**Test.** `test/reproductions/other/undo_keeps_pruned_data.py`, an expected failure.
