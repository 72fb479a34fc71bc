# A restore with `--name` exits 0 although its snapshot lacks a whole directory

**Found by** an independent test of the clients (a model).

**Trigger.** plain use by an agent without root. A directory has been unreadable since the first `publish`, so the
snapshot records it as missing. Then `fetch survey: out --snapshot 1 --name '*.csv'`.

**Expected.** the restore names the directory and fails, as it does without `--name`.

**Got.** exit code 0, nothing on standard error, and none of that directory's CSV files.

**Runs.** 3 of 3; 1 control passed.

**Cause.** internal/fetch/subset.go, `selectEntries`, applies the pattern before `checkSnapshotEntry` sees
`entry.Failure`. The missing entry's own name does not match. Its type is file, not directory (`unknownVersion` in
durabilityservice/snapshot_diff.go).

**Same mistake elsewhere.** `PlanFetch` (`--dry-run`) and `find --snapshot --name`; a missing directory that was
indexed earlier and has since gained files (not run).

**Fix.** Every pattern selects a missing directory, and a missing entry whose type the scan could not learn, so
`fetch` and its dry run name it and fail. `find` still lists only what matches.

**Test.** `TestPatternSelectsMissingEntriesThatMayBeDirectories`, which fails without the fix, and
`test/reproductions/wrong/name_filter_hides_missing_directory.py`.

**Regression test.** `testNameFilterReportsMissingDirectory` in `test/regressions`.
