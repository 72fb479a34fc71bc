# Commands missed writes that leave the ctime as it was

**Found by.** An independent test of the documented limits (a model). A reading of the code added sshfs and exFAT.

**How it showed.** After a write through a new mapping on tmpfs, `protect` returned the previous snapshot. On a FUSE
file system whose ctime is its mtime, an edit that kept size and mtime was missed likewise.

**Cause.** A record was trusted whatever its file system.

**Fix.** A command's scan hashes every file on tmpfs, ramfs, hugetlbfs, FAT and exFAT. On an unknown type, such as FUSE
or SMB, it does so until it meets a ctime later than its mtime, which a server without ctimes cannot report. Marking the
records untrusted was rejected: background scans would read such a collection every 10 minutes, and existing records
would stay trusted. An unchanged file without blocks on disk is not read, since it may be on tape.

**Cost.** `publish`, `protect`, `project add` and `project update` read all scanned files on those file systems.

**Test.** `TestWriteThroughALaterMappingOnTmpfsIsFound`, `TestWriteOnAFileSystemWithoutCtimeIsFound`.
