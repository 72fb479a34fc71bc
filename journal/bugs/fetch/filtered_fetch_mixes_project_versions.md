# An overtaken fetch with `--name` or `--files-from` keeps files of the old version

**Found by** an independent test of the clients (a model).

**Trigger.** plain use. `fetch study: EMPTY_DIR --name '*.csv'`, or `--files-from` with a directory. Meanwhile the
owner edits one file, replaces `batch-old.csv` with `batch-new.csv`, and runs `project update`.

**Expected.** the fetch "removes what it wrote for the old one", as it does without a filter.

**Got.** it prints "Checking every file again" and exits 0 with both files, which no version had together.
`leftover_count` is 0, the old file is not named, and `file_count` is 3 for 4 files.

**Runs.** 2 of 2, each with both flags; 2 controls passed.

**Cause.** inferred. internal/fetch/destination/sweep.go:86 makes `isComplete` false for every filtered
listing, which skips `removeOwnEntry`, although the write log identifies this fetch's own files.

**Same mistake elsewhere.** `client.Fetch` with `Paths` or `MatchesPath` is the same code.

**Fix.** A recheck removes the unlisted entries of the write log whatever the filter. Only the report of other files
still needs a complete listing.

**Test.** `TestFilteredRecheckRemovesOwnEntriesOfTheOldVersion`, which fails without the fix, and
`test/reproductions/wrong/filtered_fetch_mixes_project_versions.py`.

**Regression test.** `testFilteredFetchLeavesOneVersion` in `test/regressions`.
