# `protect PROJECT: --region` of a large project times out while it makes progress

**Found by** an independent test of size and load (a model).

**Trigger.** plain use. `protect study: --region north` for a project of many files. The script uses 40,000 files,
round trips of 120 ms and `--timeout 15s`.

**Expected.** exit 0; `--timeout` bounds only the time without progress.

**Got.** exit 4, "no progress for 15s", exactly at the timeout. The same files through their collection take 5 s.
With the default timeout, 250,000 files and round trips of 60 ms, it fails after 60 s.

**Runs.** 3 of 3; 1 control passed.

**Probable cause.** internal/server/agent/region.go:209 (`runStep`) commits one region rule per file, in sequential
batches of 512, and never raises `workCount`. It runs before the first upload, and again to confirm. Inferred from
the code and the control.

**Same mistake elsewhere.** `narrowLinkTargets` and their confirmation (internal/server/agent/protect_snapshot.go)
make up to 256 sequential narrowings without progress (not run).

**Status: open.** No fix has been tried yet. Suggested: count each batch as work, and pipeline the batches.

**Test.** `test/reproductions/hang/project_region_protect_reports_no_progress.py`, an expected failure.
