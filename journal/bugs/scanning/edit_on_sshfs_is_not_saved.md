# On sshfs, commands missed an edit that kept size and mtime

**Found by.** An independent test of the clients (a model).

**How it showed.** `protect` returned the previous snapshot after `touch -r`.

**Cause.** sshfs reports the mtime as the ctime.

**Fix.** See [mmap_write_on_tmpfs_is_not_saved](mmap_write_on_tmpfs_is_not_saved.md).

**Cost.** Commands read every scanned file on sshfs.

**Test.** `TestWriteOnAFileSystemWithoutCtimeIsFound`.
