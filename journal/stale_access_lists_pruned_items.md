# With one link cut, `ls` omits a file that is in every version of the project

**Found by** an independent test of the core (a model).

**Trigger.** ordinary fault. Cut the one link between the reader's site and the `access` leader. The owner changes
file a, and runs `project update`. Wait 11 minutes; the delay is a constant, so the script takes 12.

**Expected.** a and b in either version, or exit code 4.

**Got.** after 650 s, `ls -r` and `find` print only b, without a warning, and exit 0.

**Runs.** 2 of 2. `--control` was not run; in the second run, the owner's site listed both files at the same time.

**Probable cause.** internal/server/core/catalog/maintenance.go:22 prunes superseded items after 10 minutes, but
consistency.go:24 serves lookups with an `access` state up to an hour old. page.go:221 checks staleness only for
empty results. Inferred; the timing agrees.

**Same mistake elsewhere.** other callers of `List` (not run). `project manifest` had both files.

**Status: open.** No fix has been tried yet. Suggested: confirm `access` for a project once it is stale for 15 s, or
make `pruneDelay` exceed `maxLookupStaleness`.

**Test.** `test/reproductions/wrong/stale_access_lists_pruned_items.py`, an expected failure.
