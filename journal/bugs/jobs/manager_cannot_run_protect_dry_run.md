# A manager cannot run `protect --dry-run`

**Found by** an independent test, with the script `manager_cannot_run_protect_dry_run.py`.

**Symptom.** The dry run exits 3, and the same command without it succeeds.

**Cause.** The dry run uses the scan of `archive`, which is for the owner and names excluded files.

**Fix.** A request can state that it is for a protect. The agent then accepts a manager, and names no skipped entry. The dry run and the protect share the check that refuses
a manager's region and retention.

**Test.** `TestManagerRunsADryRun`.
