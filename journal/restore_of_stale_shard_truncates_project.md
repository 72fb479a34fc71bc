# After a restore from a core with a stale shard, a frozen project silently lacks files

**Found by** an independent test of the operator's tools (a model).

**Trigger.** the runbook's step 1, on main at d1fd883. One link is cut, between a core and one shard's leader.
`project add` and `project freeze` succeed. The majority is lost, and that core gives `core backup --allow-stale`.
Another running survivor has the shard.

**Expected.** the backup is refused, or the project is whole.

**Got.** the restore needs no --allow-data-loss. The project is frozen with 2 files; `fetch` exits 0 with 1.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** nothing compares a shard's backup index with the Positions that the backup's projects and tags
name. listBetterSources compares only `access` and `durability` (backup.Indexes).

**Same mistake elsewhere.** a restore from a reset replica; a stale shard keeps items that an update dropped or
replaced; a shard ahead of `access` may have pruned items; a plain `core backup` opens its views after
ConfirmCurrent, so `access` can be ahead there too (all read).

**Status: open.** No fix has been tried yet. Suggested: compare all groups in listBetterSources; in adaptShard,
refuse without --allow-data-loss, naming the projects, if a project's position exceeds the shard's index. Have
BackUp wait for those positions after opening `access`.

**Test.** `test/reproductions/loss/restore_of_stale_shard_truncates_project.py`, an expected failure.
