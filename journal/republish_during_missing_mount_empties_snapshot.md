# After `unpublish`, a missing mount becomes a deletion in a complete snapshot

**Found by** an independent test of the clients (a model).

**How it showed.** A saved collection was unpublished, and published again while a file system beneath it was unmounted. `publish` and
`protect` exited 0, and a prune then deleted the copies of that file system.

**Cause.** A scan without records forgot the recorded mounts, since it had nothing to delete. But snapshots outlast the index.

**Fix.** Only `--confirm-deletions`, or a publish of another root, forgets them. An empty root on another mount is refused too.

**Cost.** A collection that has always been empty needs that flag, or a file, after its file system is replaced.

**Not covered** (from reading the code). Without records, a scan accepts any other file system on a mount point beneath the root.

**Tests.** `TestMissingMountIsReportedAfterTheIndexWasCleared`, `test/reproductions/loss/republish_during_missing_mount_empties_snapshot.py`.
