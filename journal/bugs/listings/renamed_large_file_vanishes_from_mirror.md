# A renamed large file leaves a mirror until it is hashed

**Found by** reading, as a gap of [the fix for growing files](rotated_log_vanishes_from_mirror.md).

**Symptom.** A file of over 128 MiB was renamed. Until its hash was complete, or for as long as it grew, the index had neither path and no open deletion, so a mirror would delete it.

**Cause.** A rename changes the ctime, so the round left the new path to the verification, and confirmed the deletion of the old one.

**Fix.** Deletions stay open while a verification is pending for a file that the inode index has under another path. If that finds the file growing, its path returns to the queue as a rename.

**Rejected.** Waiting for every verification would stop the deletions of mirrors for days after a `chown`. A new file with the inode of a deleted one does not count either, or a rolling buffer
would always have an open deletion. So a renamed file needs its recorded size and mtime, or a birth time before its recorded ctime.

**Cost.** Mirrors of that collection delete later, by the time of the hash at 400 MB/s, or while such a file grows.

**Remaining.** A large file that is renamed and grows, on a file system without birth times.

**Tests.** `TestDeletionStaysOpenWhileTheRenamedFileIsHashed` fails without the fix. `TestFileWithTheInodeOfAnEarlierOneIsNotRenamed`.
