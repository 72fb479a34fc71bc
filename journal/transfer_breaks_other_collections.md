# After `transfer`, the agent's other collections fail to publish and protect

**Found by** an independent test of sharing (a model).

**Trigger.** plain use. One agent publishes two collections. Transfer one, whose directory keeps gaining ten files
per second. A single change did no harm.

**Expected.** the other collection is unaffected.

**Got.** on the other collection, `publish` failed 48 of 67 times, `protect` 29 and `project update` 14; exit 3,
"does not publish collection 96". In one manual run, background indexing silently missed 14 of its 100 new files,
still absent after two minutes.

**Runs.** 3 of 3 (one, under load, with a single failure); 2 of 2 controls passed.

**Probable cause.** internal/server/agent/monitor.go:60-64 keeps monitoring a transferred collection.
internal/server/core/catalog/pipeline.go:124 refuses each batch, which ends the epoch that all collections share
(over 400 epochs in about 30 s, confirmed in the log). internal/server/agent/update.go:97 stops after three
attempts, and `runRound` drops its paths (inferred).

**Same mistake elsewhere.** protect_project_fails_after_transfer.

**Status: open.** No fix has been tried yet. Suggested: in `setCollection`, stop the monitor if the collection's
owner is not the agent's.

**Test.** `test/reproductions/hang/transfer_breaks_other_collections.py`, an expected failure.
