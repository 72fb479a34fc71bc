# After `core restore`, new data goes outside a confirmed region

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. `core backup`; `protect survey:patients --region north` exits 0; restore; add a file;
`protect survey:`, as runbook step 7 says.

**Expected.** fragments only in north, or a refusal.

**Got.** exit code 0, with fragments at two sites outside north.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/state/durability/restore.go:32 treats the backup's rules as current. Inferred.

**Same mistake elsewhere.** repair into the wider region, and `publish --region` (not run).

**Status: open.** No fix has been tried yet. Suggested: possible. The agent keeps confirmed rules in its state and
submits them again before it saves. If it cannot know them, the first `protect` after a restore requires the owner's
confirmation.

**Test.** `test/reproductions/placement/restore_forgets_narrowing.py`, an expected failure.
