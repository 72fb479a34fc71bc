# `publish --dry-run` reports no change for an unpublished collection

**Found by** an independent test of the agent (a model).

**Trigger.** plain use. `publish` three files; `unpublish`; `publish --dry-run`.

**Expected.** `changed_count` 3, as the next `publish` reports.

**Got.** exit 0 with `changed_count` 0.

**Runs.** 2 of 2; 2 of 2 controls passed.

**Probable cause.** internal/server/agent/publish.go:125 uses the agent's own record of the collection, and nothing
tells the agent of an `unpublish`. Inferred from code.

**Same mistake elsewhere.** a dry run with another root exits 0 with "Would publish", although `publish` refuses
that root (seen once).

**Status: open.** No fix has been tried yet. Suggested: read the collection linearizably for a dry run, and apply
the checks of a registration.

**Test.** `test/reproductions/wrong/dry_run_after_unpublish_counts_no_change.py`, an expected failure.
