# The dry run of a restore counts deleted copies

**Found by** an independent test of the clients (a model). cbb6760 has it too.

**How it showed.** After `unprotect` and the retention period, `fetch --snapshot --dry-run` exited 0 with two files. The
restore exited 3 with one.

**Cause.** A snapshot's listing has two kinds of failed entry, unsaved and deleted. The client kept only the first.

**Fix.** `PlanFetch` fails both.

**Tests.** `TestFetchPlanFailsADeletedCopy`, and the script `dry_run_counts_deleted_copies`.

**Regression test.** `testDryRunFailsDeletedCopies` in `test/regressions`.
