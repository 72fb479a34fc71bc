# After a restore, files that `project update` dropped and deleted tags are served again, unannounced

**Found by** an independent test of the operator's tools (a model).

**Trigger.** at e7600e8. After the backup, the owner deletes a file, runs `project update`, and deletes the
tag that has it. Restore with a current replica; grant again (step 5).

**Expected.** the member cannot read it, as after `project remove`.

**Got.** the member reads it from the project and from the deleted tag. The restore prints "changes taken from
surviving nodes: 0", and lists as lost only "sites, projects, additions, holds and releases", so no owner is told to
repeat anything.

**Cause.** Only removals and transfers were taken from the later state.

**Fix.** The restore compares an updated project's items with those of a replica, and hides the dropped and replaced
ones. It deletes deleted tags, and pins the copies that the project held, since a lost tag may have held them too.

**Cost.** Owners repeat the update. Pinned copies stay until `unprotect`.

**Tests.** `TestResetReplicaIsAWitnessAndASource`, `TestCopiesOfATagThatARestoreDeletesArePinned`,
`test/reproductions/access/restore_serves_dropped_files_again.py`.
