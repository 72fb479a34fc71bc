# After an upgrade or a lost stat cache, a deleted directory stops all indexing and protects (regression of 1e8dbba)

**Found by** an independent test of scans, fetches and stores (a model).

**Trigger.** plain use. The 4,096 files that sort first (`2025/`, the oldest data) are deleted before the agent
notices, and it starts with the cache of cbb6760 or with none. 100 other files stay, and no mount changes.

**Expected.** the deletions and new files are indexed.

**Got.** a new file is not indexed, and `protect survey:2026` exits 1: "the directory has none of its indexed
files", which is false. By the code it lasts until `publish --confirm-deletions`.

**Runs.** 2 of 2 (lost cache, --upgrade); 1 control (4,095 files) passed.

**Cause.** scan/mounts.go, `probeRecordedFiles`, examines only the first `maxProbedFileCount` records in
byte order.

**Same mistake elsewhere.** a reboot that changes the `f_fsid` of XFS; a rename of that directory (not run).

**Fix.** Once a file is absent, the search continues to the first match or the last record, and skips the files of
an absent directory. A sample was rejected, because it can miss the few files that remain.

**Test.** `TestManyDeletedFilesAreNoMissingMountWhileALaterOneRemains`, which fails without the fix, and
`test/reproductions/hang/deleted_prefix_is_taken_for_missing_mount.py`.
