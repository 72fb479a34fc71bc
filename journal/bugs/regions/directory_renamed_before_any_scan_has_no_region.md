# A directory that is renamed before any scan has no region

**Found by** reading, after [a related fix](recreated_directory_loses_region_in_rename.md).

**How it showed.** After `mkdir patients`, a write and `mv patients day1` within a few seconds, a `protect` saved `day1` outside the region of
`patients`.

**Cause.** Only a scan recorded inodes, and a notification starts one after 2 to 3 s.

**Fix.** The agent follows each directory that is created at or above a rule's path through the notifications of its renames. The next
scan records its inode at the initial path, and drains the queued notifications before and after reading it. A directory that is only renamed through that path is not followed: one from an unrelated
region would get both, and be refused everywhere.

**Cost.** A lock and a binary search for each notification about a directory, two system calls for each scan, and up to two writes of the record for each followed one. Not timed.

**Still open.** Without a notification, the directory is the same as one that was created at its final path. That is so while the agent is
stopped or restarts before that scan, for another machine's change on NFS, and after a rename into a directory that is not watched yet.

**Tests.** `TestRegions//a_rename_before_any_scan_keeps_the_region`, `TestCreationTrackerFollowsOnlyDirectoriesCreatedAtTrackedPaths`.
`TestDirectoryRenamedWithoutNotificationOrScanKeepsItsRegion` is an expected failure.

**Later.** A tester found [four gaps](rotated_directories_lose_region.md). Their fix also follows a directory that is only renamed through the path.
