# A mapped file on tmpfs is saved between two writes as stable

**Found by** the author of [the fix for other file systems](mapped_file_is_saved_half_written_as_stable.md), by reading.

**How it showed.** A scan for a protect accepted a file on tmpfs that a program changed every second through a mapping.

**Cause.** tmpfs has no writeback, so its pages stay dirty, and no write to them sets the ctime. The quiet period compared only attributes.

**Fix.** On tmpfs, ramfs and hugetlbfs, the quiet period of an open file also has the hash from its start. A file with another hash at its end is unstable.

**Cost.** Up to two more reads of each file there that is open for writing.

**Not covered.** A file that has the same content at both ends of the period, but another one between them. The saved state is then one that it had twice.

**Test.** `TestMappedFileOnTmpfsIsStableOnlyIfItsContentStays`.
