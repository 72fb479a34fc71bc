# A backup has a project without its files

**Found by** an independent test (a model).

**How it showed.** `core backup` exited 0 at a site whose index shard lagged, during a `project add`. Its restore was refused.

**Cause.** The views of all groups were opened at once, so `access` could name a position that the local shard had not applied.

**Fix.** `ReadConsistentBackup` opens the view of `access`, waits for the positions of its projects, and then opens the others. It runs
the restore's own check on them, and starts again if a shard has pruned items meanwhile. Periodic backups and increments use it too.

**Cost.** Two passes over the projects for each backup.

**Test.** `TestBackupWaitsForTheShardPositionsOfItsProjects`. The script is `backup_during_project_add_cannot_be_restored.py`.
