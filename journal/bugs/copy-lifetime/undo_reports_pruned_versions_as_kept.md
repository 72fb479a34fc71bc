# `unprotect --undo` reported pruned versions as kept

**Found by** an independent test of the clients (a model).

**How it showed.** After a mistaken `snapshot prune`, `unprotect --undo` printed "kept file versions: 2". One of the two
was deleted after the retention period.

**Cause.** The core counted every copy beneath the path, although an undo [keeps no pruned data](undo_keeps_pruned_data.md).

**Fix.** After each batch it reads the copies' lifetimes, and omits those that are deleted, unreferenced or due for
deletion. It does not fail for them, because a collection that is pruned regularly always has some. A copy whose last
snapshot is deleted, and that awaits the sweep, now has a `delete_after` in the past instead of none.

**Cost.** One more read of each copy.

**Test.** `testUndoCountsNoPrunedVersion`, and `test/reproductions/wrong/undo_reports_pruned_versions_as_kept.py`.
