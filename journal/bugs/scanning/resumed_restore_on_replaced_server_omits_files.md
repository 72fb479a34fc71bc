# A partly restored disk is taken for deletions

**Found by** an independent test (a model).

**How it showed.** After an interrupted restore onto a replaced server, the agent deleted every file that was not restored yet from the
index. The repeated `fetch` exited 0 with a part.

**Cause.** One file with its recorded size and mtime ended the guard for a new disk. Only a move kept the entries that no scan had
found.

**Fix.** That rule now covers every directory that may be an incomplete copy: one that was refused as empty, and one whose first 4,096
recorded files are there only as copies, by ctime, inode and birth time. The stat cache stores the greatest ctime of the former records,
so a record with a later one has been found in the copy and no record is rewritten. A full scan without a failure ends the state.
Archived paths are exempt.

**A first attempt** took every directory for a copy after the loss of the stat cache. A failed state disk then stopped schedules
until someone confirmed the pending deletions. A local file that was born by its mtime now proves the original disk.

**Cost.** Without such a file, as on NFS or if all were copied in with their mtimes, a deletion that was not indexed before the loss
of the cache needs `--confirm-deletions`. A scan with a deletion looks up one more file, and at most 4,096.

**Not covered.** A subdirectory that is deleted and partly restored while other originals remain on its file system is a deletion
([fixed later](restore_before_first_complete_file_deletes_index.md) if it is created again).

**Tests.** `TestPartlyRestoredRootDeletesNothing`, `TestDeletionAfterAChangeOfEveryCtimeNeedsNoConfirmation`. Script:
`resumed_restore_on_replaced_server_omits_files.py`.
