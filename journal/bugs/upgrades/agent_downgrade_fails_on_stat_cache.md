# An agent of 35c7da3 could not publish with a later stat cache

**Found by.** An independent test of the documented limits (a model).

**How it showed.** After a downgrade, each `publish` exited 2 for the empty path.

**Cause.** The cache had a record of the root, which that release tried to delete from the index.

**Fix.** The root's record has a key that earlier releases ignore, and each start deletes it. A new name for the cache
was rejected: a downgrade to cbb6760 would then hash everything, and forget the mount points.

**Cost.** One index change for each collection after each start.

**Test.** `TestCacheOfAnEarlierReleaseLosesItsRootRecordAndIsInspectedAgain`. test/upgrade/snapshot_test.go no longer
deletes the cache before the downgrade.
