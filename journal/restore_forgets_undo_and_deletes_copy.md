# After `core restore`, a copy whose release was cancelled is deleted

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. `unprotect`, `core backup`, `unprotect --undo` (exit 0), restore, and wait for the
retention period (20 s).

**Expected.** the copy stays.

**Got.** all 15 fragments are deleted; `cat` exits 3: "was released with unprotect, and has been deleted".

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/state/durability/restore.go:75 only restarts each release's timer. Inferred.

**Same mistake elsewhere.** pruned snapshots (restore.go:88), and later holds, tags and `--retain-until` (not run).

**Status: open.** No fix has been tried yet. Suggested: possible for the deletion: suspend every pending release at
a restore until its owner repeats it, or a key threshold approves, as for preserved fragments. Later holds cannot be
recovered from a backup that lacks them, unless a surviving replica is merged.

**Test.** `test/reproductions/loss/restore_forgets_undo_and_deletes_copy.py`, an expected failure.
