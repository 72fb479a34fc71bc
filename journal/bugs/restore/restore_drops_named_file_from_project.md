# A restore drops an updated file from its project, and a repeated update does not bring it back

**Found by** an independent test of the operator's tools (a model). It is a regression of the fix for
[restore_serves_dropped_files_again](restore_serves_dropped_files_again.md).

**How it showed.** A file was added by name, and `project update` replaced its version after the backup. After the
restore, the repeated update exited with code 0, and the project lacked the file. Once, the project lost all its files.

**Cause.** The restore hid a replaced item, and an update visits only the existing items of named paths. It hid every
item if the replica with the newest `access` group lagged in the index shard.

**Fix.** It takes the later version of a replaced item. It reads a lagging shard from another replica, and lists the
project as incomplete if none has it.

**Later.** That fix still removed a changed symbolic link. A restore now selects whole groups and merges no items, so that rule is gone
(by reading; no test changes a link).

**Tests.** `TestResetReplicaIsAWitnessAndASource`,
`test/reproductions/wrong/restore_drops_named_file_from_project.py`.

**Regression test.** `testRestoreKeepsNamedFile` in `test/regressions`.
