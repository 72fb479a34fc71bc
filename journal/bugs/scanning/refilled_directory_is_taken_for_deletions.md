# The restore of an emptied directory is taken for deletions

**Found by** the author of [the fix for directories that are created again](restore_before_first_complete_file_deletes_index.md), by reading.

**How it showed.** Between two scans, a subdirectory was emptied and partly restored by another tool. The scan deleted the other files from the index.

**Cause.** Only the root and a directory that was born again were examined for copies.

**Fix.** Each present ancestor of an absent file is an incomplete copy if it has three files with their recorded size and mtime in new inodes, and no original.
One such file is not enough there: `cp -p` of the last file of a queue would then need `--confirm-deletions`.

**Cost.** Up to one more `stat` for each deleted file and ancestor, and at most 4,096 for a directory. The scan after the deletion of 40,000 files from
100 kept directories took 0.52, 0.38 and 0.50 s, against 0.56, 0.39 and 0.36 s, alternately on a loaded machine.

**Not covered.** A restore within its first file. It has made the same system calls as a program that deletes its output and writes it again, for which a
scan must not need a confirmation. The snapshots keep the files, and the next scan indexes each one that is restored.

**Test.** `TestPartlyRefilledDirectoryDeletesNothing`.
