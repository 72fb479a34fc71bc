# After a restore from a core with a stale shard, a frozen project silently lacks files

**Found by** an independent test of the operator's tools (a model).

**Trigger.** the runbook's step 1, at d1fd883. One link is cut, between a core and one shard's leader.
`project add` and `project freeze` succeed. The majority is lost, and that core gives `core backup --allow-stale`.
Another running survivor has the shard.

**Expected.** the backup is refused, or the project is whole.

**Got.** the restore needs no --allow-data-loss. The project is frozen with 2 files; `fetch` exits 0 with 1.

**Cause.** Nothing compared a shard's index with the positions of the projects.

**Fix.** The restore takes the missing items from a surviving replica. Without one it refuses, and past the refusal it
names the projects.

**Tests.** `TestStaleShardTakesItsItemsFromAReplicaOrIsRefused`,
`test/reproductions/loss/restore_of_stale_shard_truncates_project.py`.

**Since version 4**, `TestStaleShardOfTheChosenBackupIsTakenFromASurvivor` replaces the script.
