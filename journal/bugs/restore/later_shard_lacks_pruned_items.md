# A restore omits a project that a later shard has pruned from `incomplete_projects`

**Found by** an independent test (a model).

**Trigger.** The restored shard is ahead of `access`, and has pruned items that a lost version removed or replaced.

**Cause.** The check only looked for a shard that is behind.

**Fix.** Each pruning records the project version from which its items are invisible. The restore compares that with the
restored version, and then deletes the record. A comparison of times was rejected: an old mark lets a new removal be pruned
at once, and times name no project.

**Limit.** A pruning under federation version 3 leaves no record.

**Tests.** `TestShardRecordsTheProjectVersionOfAPruning`, `TestProjectIsIncompleteIfALaterShardHasPrunedItsItems`.
