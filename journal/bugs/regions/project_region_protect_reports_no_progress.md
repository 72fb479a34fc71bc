# `protect PROJECT: --region` of a large project times out while it makes progress

**Found by** an independent test of size and load (a model).

**Trigger.** plain use. `protect study: --region north` for a project of many files. The script uses 40,000 files,
round trips of 120 ms and `--timeout 15s`.

**Expected.** exit 0; `--timeout` bounds only the time without progress.

**Got.** exit 4, "no progress for 15s", exactly at the timeout. The same files through their collection take 5 s.
With the default timeout, 250,000 files and round trips of 60 ms, it fails after 60 s.

**Runs.** 3 of 3; 1 control passed.

**Cause.** The agent commits the rules of a project in batches of 512 paths, and counted none as work.

**Fix.** Each batch counts. They are still sequential.

**Test.** `TestEachBatchOfRulesCountsAsWork`, and the script of this name in `test/reproductions`.
