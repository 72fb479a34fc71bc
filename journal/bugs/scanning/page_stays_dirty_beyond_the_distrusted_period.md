# A power loss leaves a stale hash of a file that was dirty for over ten minutes

**Found by** a review of the code (a model).

**How it showed.** By reading: `protect` would exit 0 with bytes that the file no longer has.

**Cause.** Each scan advanced the time from which a reboot distrusts files, assuming that Linux had written back the older ones.

**Fix.** Only a full scan advances it, after it has written back each local file that leaves the period. An older file is written back
before it is hashed.

**Cost.** One open and one `sync_file_range` for each changed file, ten minutes later, and one `sync_file_range` for each old file that
is hashed.

**Not covered.** A file system that loses recent writes and is mounted again without a reboot: before Linux 6.8, or FUSE beneath the
root.

**Tests.** `TestFileThatNoRebootWouldHashAgainIsWrittenBack`.
