# A missing mount above the root deletes the whole index once a job recreates a directory

**Found by** an independent test of the agent (a model).

**Trigger.** ordinary fault. `storage` is a mount point, and `storage/survey` is published. While it is not mounted,
a job runs `mkdir -p storage/survey/logs`. Then `publish`, `protect`.

**Expected.** both fail and name the missing mount.

**Got.** both exit 0. The index has 0 of 5 files, and the new snapshot has 0 files and is complete, so prune rules
count it.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** internal/server/agent/scan/mounts.go:25 knows only mount points at or beneath the root, and its
other guard (line 40) needs a root without any entry. Inferred from code.

**Same mistake elsewhere.** a subdirectory that is a bind mount of a missing mount is empty but still a mount point,
so its files are deleted with exit 0 (seen once; `isMounted`, mounts.go:94). Container volumes are such mounts.

**Status: open.** No fix has been tried yet. Suggested: record the mount point that contains the root, and require
it. Withhold deletions where a recorded mount point has become empty.

**Test.** `test/reproductions/loss/missing_mount_above_root_deletes_index.py`, an expected failure.
