# After `core restore`, a copy whose release was cancelled is deleted

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. `unprotect`, `core backup`, `unprotect --undo` (exit 0), restore, and wait for the
retention period (20 s).

**Expected.** the copy stays.

**Got.** all 15 fragments are deleted; `cat` exits 3: "was released with unprotect, and has been deleted".

**Cause.** A restore only restarted the timers of releases and prunes.

**Fix.** It cancels them. That needs no new state, so cores of the previous release apply the same entries afterwards.

**Cost.** Owners repeat `unprotect` and `snapshot prune`.

**Tests.** `TestRestoreDeletesNothingThatTheLostHistoryMayHaveSaved`,
`TestRestoreKeepsPrunedSnapshotsAndSkipsLostIDs`, `test/reproductions/loss/restore_forgets_undo_and_deletes_copy.py`.
