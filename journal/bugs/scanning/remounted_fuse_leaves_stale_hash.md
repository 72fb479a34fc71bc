# A remounted FUSE file system beneath the root leaves a stale hash

**Found by** a review (a model), and kept as an expected failure.

**How it showed.** After a remount, the records of files that the mount's process may have lost stayed trusted.

**Cause.** Only local mounts had their session compared, because opening another could hang a scan of an unrelated path.

**Fix.** The mount's number comes from a `statx` of its name in the parent directory, without synchronization, which sends FUSE no request. With the
process of a bindfs mount stopped, a protect of another path took 0.13 s.

**Cost.** One `statx` for each FUSE mount and scan. A remount, also a clean one, has the recent files hashed again.

**Not covered.** A FUSE mount within another FUSE or network mount beneath the root, whose lookup can hang. A kernel before 6.8 that gives the new mount the
former number. No fix was tried for that, for lack of such a kernel; the agent could watch `/proc/self/mountinfo` while it runs. `TestRemountWithAReusedNumberIsNoticed` is the expected failure.

**Test.** `TestRecentFilesAreDistrustedAfterARemountOfFUSEBeneathTheRoot`.
