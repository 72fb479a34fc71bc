# A project that a schedule updates every hour keeps every replaced item

**Found by** a tester (a model), by reading.

**Symptom.** With `--every 1h --update-project`, 2,000 changing files would leave 17 million items a year in an index shard, and each listing of the
project would step through them.

**Cause.** Items were pruned only once a project had been unchanged for 92 minutes.

**Fix.** A shard's leader notes the version and the tags of each changing project. 92 minutes later it deletes the items that those had already replaced,
and ignores all later stages. The notes are in memory, so a new leader begins that wait again.

**Cost.** One scan of a changing project's items every 92 minutes. A restore that combines the shard with an `access` from before the noted version
names the project, as after any pruning.

**Tests.** `TestHourlyProjectKeepsOnlyItsRecentItems`, `TestCheckpointsKeepTheItemsOfEveryLaterVersionAndTag`.
