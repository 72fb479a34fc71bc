# A repeated `project freeze` or `project tag` exits 0 although files have no copy

**Found by** an independent test of the design (a model).

**Trigger.** plain use. Run `project freeze study --allow-unprotected`, and then `project freeze study`. The same
with `project tag study v1`.

**Expected.** without the flag, exit code 3 naming the files, as on a first run.

**Got.** exit code 0 and the manifest hash, with no warning. A script that takes this as proof of durable copies is
wrong. No data changes.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/server/core/catalog/hold_attempt.go:203 returns before `inspectVersion` at :208.
Inferred from the code.

**Same mistake elsewhere.** client/tag.go:130 (`checkProtected`, federation version 1; not run).

**Status: open.** No fix has been tried yet. Suggested: run the inspection before the early return.

**Test.** `test/reproductions/wrong/repeated_freeze_accepts_unprotected_files.py`, an expected failure.
