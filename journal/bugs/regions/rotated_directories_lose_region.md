# Rotated directories lose their region

**Found by** a tester (a model), as gaps of [an earlier fix](directory_renamed_before_any_scan_has_no_region.md).

| How it showed | Cause | Fix |
|---|---|---|
| After 150 rotations in 3 s, about 100 files were saved outside the region. So were those of 64 rotations with only partial scans between them | Each 64th entry deleted the entries whose inodes the index lacked, which it does until the new paths are scanned | The 64th entry only requests that. The next scan of the whole collection, also a scheduled one, deletes what had ended before it began and what it has not found |
| A rotation during a scan, rarely | The inode that was read at the restricted path was discarded, and the path read again | The first inode is recorded |
| A directory was renamed to the path and away again | Only a creation began the tracking | Every notification at a tracked path does, also that of a rename's source. The paths are recorded in their order, and before those that the scan has seen, so the first region wins a conflict. A later path that is read while the first is unrecorded waits for the next scan |
| A directory was created in a new parent and renamed out of it | The parent has no watch yet, so the rename has no source | Until that parent is scanned, a directory without a source counts as the restricted one, unless an older directory has that path |

**Cost.** The last rule can restrict a directory that arrives from elsewhere in those 3 s. It never causes a refusal at once: it does not apply if the target's rule
excludes the region. The record grows until the next whole scan, by about 30 bytes for each replacement; one such scan took it from 4,425 to 1,046 bytes.

**Still open.** A rename into an unwatched directory has no target. A rename out of a new parent is not followed if its restricted directories have different regions.
A scan does not find a directory beneath an unreadable or excluded one, so that is forgotten after 32 to 64 later rotations.
Beneath [a renamed parent](directory_renamed_beneath_renamed_parent_loses_region.md), the watcher has two limits. An atomic exchange of two parents is followed for only
one of them, and a parent without an event or a scan during 1,024 later renames keeps its former path. A directory that is then renamed out of a restricted path before any scan has no region.
`TestRenameLogFollowsBothDirectoriesOfAnExchange` and `TestIdleDirectoryIsFollowedAfterManyRenames` are expected failures that show the wrong paths, not the saves.

**Tests.** `TestDirectoriesRotatedBetweenPartialScansKeepTheirRegion` and the four cases of `test/regions/rotations_test.go`, which all failed without the fix, and
`TestCreationTrackerPairsInterleavedRenames` and `TestRenameSourceIsInferredOnlyWithoutContradiction`. The tester's script holds in its four modes.
The expected values of `TestCreationTrackerFollowsOnlyDirectoriesCreatedAtTrackedPaths` have the new fields.
