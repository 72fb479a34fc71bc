# After a restore, files that `project update` dropped and deleted tags are served again, unannounced

**Found by** an independent test of the operator's tools (a model).

**Trigger.** on main at e7600e8. After the backup, the owner deletes a file, runs `project update`, and deletes the
tag that has it. Restore with a current replica; grant again (step 5).

**Expected.** the member cannot read it, as after `project remove`.

**Got.** the member reads it from the project and from the deleted tag. The restore prints "changes taken from
surviving nodes: 0", and lists as lost only "sites, projects, additions, holds and releases", so no owner is told to
repeat anything.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/state/access/sharing/restore_carryover.go, restrictProject copies only "remove" and
"transfer".

**Same mistake elsewhere.** a version that `project update` or `project add` replaced (a redacted file) returns too
(not run).

**Status: open.** No fix has been tried yet. Suggested: delete the tags that the later state lacks. Items are in the
shards, so at least name each project whose items changed after the backup, as one to update before granting.

**Test.** `test/reproductions/access/restore_serves_dropped_files_again.py`, an expected failure.
