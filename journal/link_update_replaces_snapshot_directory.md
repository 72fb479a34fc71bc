# `project update --links content` turns a snapshot-pinned directory into a live mirror

**Found by** an independent test of sharing (a model).

**Trigger.** plain use. Add `survey:release --snapshot 1`, and `survey:web`, which has the link `latest ->
../release`. Create a file in `release`. Run `project update --links content`.

**Expected.** `release` stays as in snapshot 1.

**Got.** exit 0, no warning. The reader fetches the edited table and the new `embargoed.csv`. The directory stays
mirrored, so the next plain `project update` shares a further new file.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** internal/server/core/catalog/links.go:259-273 (`hasTarget`) compares the target with the current
index, also under a FIXED rule. One new file makes it incomplete, and links.go:292 adds it again as MIRRORED.
Inferred from the code.

**Same mistake elsewhere.** `project add --links content` uses the same check. Without the flag, a new link to such
a directory should be refused as "not in the project", with advice to pass the flag. Neither was run.

**Status: open.** No fix has been tried yet. Suggested: count a FIXED target as complete; never replace a FIXED rule
in `pinTargets`.

**Test.** `test/reproductions/access/link_update_replaces_snapshot_directory.py`, an expected failure.
