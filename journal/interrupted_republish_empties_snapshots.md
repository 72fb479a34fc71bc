# After an interrupted `publish` of an unpublished collection, `protect` commits an empty snapshot

**Found by** an independent test of the agent (a model).

**Trigger.** ordinary fault. `unpublish`; `publish`, interrupted by Ctrl-C after its registration commits and before
the agent has the response; `protect`. The window is a few round trips.

**Expected.** a snapshot of the 20 unchanged files, or a refusal.

**Got.** `protect` exits 0 with a complete snapshot of 0 files, and so does the next. `snapshot prune --keep-last 1`
then prunes the only snapshot with data.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** nothing tells the agent of an `unpublish`, and internal/server/agent/publish.go:138 is skipped
on an error. The agent keeps the old incarnation, so its cache counts as reconciled and it sends no file to the
cleared index. The core accepts the confirming batch, since internal/server/core/catalog/pipeline.go:128 supplies
the current incarnation itself. Inferred from code.

**Same mistake elsewhere.** a registration that times out or loses its response; the scan of `project update` (not
run). See batch_before_unpublish_enters_next_index.

**Status: open.** No fix has been tried yet. Suggested: send the agent's incarnation in each batch and `StageScan`,
and refuse a mismatch. Begin a new epoch after a registration with an unknown result.

**Test.** `test/reproductions/loss/interrupted_republish_empties_snapshots.py`, an expected failure.
