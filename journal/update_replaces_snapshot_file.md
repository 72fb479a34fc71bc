# `project update` replaces files that were pinned from a snapshot

**Found by** an independent test of sharing (a model).

**Trigger.** plain use. `project add study survey:release survey:tables/named.csv --snapshot 1 --links content`,
where `release` links to `raw/target.csv`. Edit both files. Run `project update`.

**Expected.** the reader still gets snapshot 1's versions.

**Got.** exit 0, and the reader gets both edited versions, so the pinned directory's link now yields unreviewed
data. The guide's table exempts only directories, which arguably covers the named file; the owner never named the
link's target.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** internal/server/core/catalog/addition.go:158-169 (`beginSelector`) gives FIXED only to
directories; a file gets NAMED or MIRRORED whatever its source. Inferred from the code.

**Same mistake elsewhere.** `--at`. A deleted file granted from a snapshot inside a mirrored directory should be
dropped by the next update. Neither was run.

**Status: open.** No fix has been tried yet. Suggested: record FIXED for every selector of an addition with
`--snapshot` or `--at`, link targets included.

**Test.** `test/reproductions/wrong/update_replaces_snapshot_file.py`, an expected failure.
