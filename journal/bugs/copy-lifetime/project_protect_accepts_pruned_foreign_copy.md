# A project's protect accepted another owner's pruned copy

**Found by.** An independent test of the clients (a model).

**Symptom.** `protect PROJECT:` exited 0, and a file was deleted at the end of the retention period with no command in
between.

**Cause.** The copy of a pruned snapshot is listed as durable, and the client checked nothing else.

**Fix.** Such a copy is now [listed with its deletion time](prune_hides_deletion_of_project_item.md), and the client
names it as a failure. The other owner can still prune or release a copy later; a tag prevents that.

**Test.** `TestProjectProtectRefusesForeignCopyThatWillBeDeleted`, `TestLifetimeOfACopyFollowsItsSnapshots`.
