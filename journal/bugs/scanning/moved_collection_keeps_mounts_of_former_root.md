# A collection that moves to another root keeps the mounts of the former one

**Found by** an independent test of [an earlier fix](republish_during_missing_mount_empties_snapshot.md) (a model), which caused it.

**How it showed.** A root that was a mount point was copied to a plain directory. After `unpublish`, the `publish` of the copy exited 1:
"a file system is no longer mounted".

**Cause.** The agent forgot the mounts only if its own record was unpublished, and an idle agent does not learn of an `unpublish`.

**Fix.** Another root suffices. The registration, which precedes the scan, refuses one for a collection that is still published.

**Not covered** (from reading the code). If that publish is interrupted between its registration and its scan, the next one needs
`--confirm-deletions`.

**Tests.** `TestPublishOfAnotherRootForgetsTheFormerMounts`, `test/reproductions/other/moved_collection_keeps_mounts_of_former_root.py`.
