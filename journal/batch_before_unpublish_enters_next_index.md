# A change queued before `unpublish` enters the next index, and an excluded file is served

**Found by** an independent test of the agent (a model).

**Trigger.** plain use. The agent publishes 70,000 files at 10 Mbit/s. In a second collection, `private/names.csv`
changes, and its batch queues behind them. The owner runs `unpublish`, then `publish --exclude private/`.

**Expected.** the index has only `public.txt`.

**Got.** `publish` exits 0 with `file_count` 1, also when repeated, but the index has the excluded file. `project
add survey:` pins it, and a grantee reads its content.

**Runs.** 4 of 4; 2 of 2 controls passed.

**Probable cause.** batches carry no incarnation; internal/server/core/catalog/pipeline.go:128 gives the old batch
the new one. internal/server/agent/reconcile.go:25 then assumes an empty index, so the cache lacks the entry and no
scan deletes it. Inferred from code.

**Same mistake elsewhere.** publishing the name with another root should keep the old root's entries (not run). See
interrupted_republish_empties_snapshots.

**Status: open.** No fix has been tried yet. Suggested: put the scan's incarnation in each batch. Flush the session
before `RegisterCollection`, not only after it.

**Test.** `test/reproductions/access/batch_before_unpublish_enters_next_index.py`, an expected failure.
