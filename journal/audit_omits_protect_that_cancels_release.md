# `audit` has no record of a `protect` that cancels a release

**Found by** an independent test of recorded histories (a model).

**Trigger.** plain use. `protect survey:`; `unprotect survey:participant`; `protect survey:`, which cancels the
release.

**Expected.** a record after the `unprotect`. docs/metadata.md: "`protect`, `unprotect` and its cancellation are
logged".

**Got.** `audit survey` exits 0 with only publish, protect, unprotect. The trail says that the copy is being
deleted, while `stat` shows it as durable with no deletion time.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** internal/server/core/durabilityservice/snapshot_diff.go:196 logs only linked paths, and
writer.go:297 only uploads. A stage that claims an existing copy (internal/state/durability/snapshot_stage.go:226)
logs nothing. Inferred from the code, which predicted the result.

**Same mistake elsewhere.** a snapshot with only deletions, mode changes or reverted files (not run).

**Status: open.** No fix has been tried yet. Suggested: log the paths whose release a stage cancels, or every stage
that has entries.

**Test.** `test/reproductions/wrong/audit_omits_protect_that_cancels_release.py`, an expected failure.
