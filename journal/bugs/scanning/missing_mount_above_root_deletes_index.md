# A missing mount above the root deleted the whole index

**Found by.** An independent test of the agent (a model).

**How it showed.** The file system above the published directory was not mounted, and a job created `logs` in its place.
`publish` and `protect` exited 0 with 0 of 5 files.

**Cause.** Scans knew only mount points at or beneath the root, and only that something was mounted there. A bind mount
of a missing mount passed too.

**Fix.** The stat cache records, for the root and each mount point, the distance to the mount point and the mount's
identity (type, `f_fsid`, root inode). A greater distance fails the scan. The identity alone would fail after each
reboot of XFS, whose `f_fsid` is a device number, so a new or unknown identity is accepted if one recorded file is there
with its size and mtime, or none is absent.

**Cost.** Moving a collection from its own file system to the one above it needs `--confirm-deletions` once.

**Test.** `TestMissingMountAboveTheRootDeletesNothingUntilConfirmed`,
`TestBindMountOfAnotherDirectoryDeletesNothingUnlessItHasTheFiles`,
`TestRootWithoutAnyIndexedFileDeletesNothingAfterLossOfTheCache`.
