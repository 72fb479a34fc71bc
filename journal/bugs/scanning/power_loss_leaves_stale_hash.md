# After a power loss, the stat cache has a hash that the file no longer has

**Found by** a test that discards a volume's unsynced writes (a model).

**How it showed.** A file was overwritten without `fsync`, and scanned. After the power loss it had its new ctime, but not all of
its new bytes. `publish` and `protect` then exited 0 without reading it.

**Cause.** The scan hashes the page cache, and its record reached the disk before the bytes did.

| Option | Result |
|---|---|
| `fdatasync` for each recent file | Not tried: a journal commit for each of a million fresh files |
| One `syncfs` for each scan | Not tried: every command and background round would wait for other programs' writes |
| Trust no file with dirty pages | Not tried: the `protect` after a `publish` would hash everything again |
| **Hash recent files again once their mount has ended** | Chosen. No scan waits |

**Fix.** Each scan records its time with the boot ID and the unique mount ID of the root and of each local mount beneath it. If one
has changed, the records and inode entries with a ctime from 10 minutes before that time lose their ctime. Clearing only their
trust would leave a file that has lost all its blocks, since that passes as being on tape.

**Cost.** One pass over the records after each reboot or remount, also a clean one. The scanner alone, on a million fresh files of
100 bytes in 10,000 directories, with four cores of a loaded machine, in three alternating runs. "After" includes the
[rounds for renames](file_renamed_during_scan_is_omitted.md).

| | Before | After |
|---|---|---|
| First scan, s | 9.0, 9.2, 8.9 | 9.0, 9.6, 9.6 |
| Its CPU time, s | 33.0, 34.3, 34.7 | 33.6, 35.2, 35.1 |
| Second scan, s | 1.9, 1.7, 1.9 | 1.6, 1.9, 2.2 |

The first measurement showed second scans of 13 to 23 s. A wrong comparison had made the rounds take every directory for changed.

**Not covered.** Pages that stay dirty for over 10 minutes ([fixed later](page_stays_dirty_beyond_the_distrusted_period.md)); a remount without a reboot before Linux 6.8, or of a FUSE mount beneath
the root ([fixed later](remounted_fuse_leaves_stale_hash.md)); and hashes that an earlier release left. `publish --rehash` corrects those.

**Tests.** `TestOnlyFilesThatMayHaveBeenDirtyAreHashedAfterAReboot`, `TestRecentFilesAreHashedAfterARemountBeneathTheRoot`.
