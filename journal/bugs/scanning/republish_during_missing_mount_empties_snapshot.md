# After `unpublish`, a missing mount becomes a deletion in a complete snapshot

**Found by** an independent test of the clients (a model).

**How it showed.** A saved collection was unpublished, and published again while a file system beneath it was unmounted. `publish` and
`protect` exited 0, and a prune then deleted the copies of that file system.

**Cause.** A scan without records forgot the recorded mounts, since it had nothing to delete. But snapshots outlast the index.

**Fix.** Only `--confirm-deletions`, or a publish of another root, forgets them. An empty root on another mount is refused too.

**Cost.** A collection that has always been empty needs that flag after its file system is replaced.

**Same mistake elsewhere.** Without records, a scan accepted any other file system on a recorded mount point. It now refuses one
while the index has no entry at or beneath it. Testing for an empty index would hold for one scan only, and testing for files
would refuse an empty scratch mount after each reboot.

**Tests.** `TestMissingMountIsReportedAfterTheIndexWasCleared`, `TestOtherMountIsReportedAfterTheIndexWasCleared`,
`test/reproductions/loss/republish_during_missing_mount_empties_snapshot.py`.
