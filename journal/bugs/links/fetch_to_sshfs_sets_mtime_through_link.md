# A fetch to sshfs sets the mtime of a file outside its output directory, and cannot create a dangling link

**Found by** an independent test of the clients (a model).

**Trigger.** plain use. The output directory is on sshfs, and the collection has symbolic links.

**Expected.** nothing changes through a link.

**Got.** the link's target, outside the output directory, gets the link's mtime. A dangling link fails with "another
process is writing this path", and the fetch exits 1.

**Runs.** 2 of 2; 1 control (ext4) passed.

**Cause.** internal/fetch/destination/file.go, `createSymlink`, calls `setSymlinkTime`. fedstore passes
AT_SYMLINK_NOFOLLOW, but the SFTP server follows the link. Its ENOENT becomes `ErrContended`.

**Same mistake elsewhere.** `inspectSymlink` with `--overwrite`; a target inside the output should get the link's
mtime instead of its own (not run).

**Fix.** On FUSE, the fetch first sets the time of a dangling link of its own. If that reports an absent file, the
file system follows links, and the real link keeps the time of its creation.

**Test.** `TestNoTimeIsSetThroughALink`, which fails without the fix, and
`test/reproductions/wrong/fetch_to_sshfs_sets_mtime_through_link.py`.
