# A dry run ignores an empty directory whose copy was deleted

**Found by** an independent test of [an earlier fix](../copy-lifetime/dry_run_counts_deleted_copies.md) (a model).

**How it showed.** After the `unprotect` of an empty directory and the retention period, `fetch --snapshot N --dry-run` exited 0, and the
fetch exited 3.

**Cause.** `PlanFetch` skipped a directory before it checked for a deleted copy.

**Fix.** It reports such a directory as a failure.

**Tests.** `TestFetchPlanFailsADeletedCopyOfADirectory`, `test/reproductions/wrong/dry_run_ignores_deleted_directory.py`.

**Regression test.** `testDryRunFailsDeletedCopies` in `test/regressions`.
