# Reconciling by directory entries

**Problem.** A [reconciliation](reconciliation.md) read every inode: 19 million every 30 minutes, and up to 2.2 hours before a restarted store gave margin.

| Option | Detects | Costs |
|---|---|---|
| Name each synced fragment by its position and generation | A missing, unfinished or outdated file | A new format, 19 million renames after as many header reads, and two names for one stripe on a disk, which the single name rules out today. Finding a stripe's file without its manifest would need a listing |
| A mark of a clean shutdown | Nothing after a power loss, which is when it matters | |
| Key the header cache by name and inode number, which `getdents` returns | The same as the first, unless an inode number repeats | 8 more bytes of cache for each file |

Neither the first nor the last notices a file that is overwritten in place. The last was chosen, and works for the files of every release. An inode number
can repeat in three ways:

- **The store rebuilds a missing file, and crashes.** The unfinished file could match the old entry. So a fragment that a manifest counts on is
  written under a temporary name, and renamed once it is synced.
- **The disk is restored file by file.** The label's inode and ctime salt every entry.
- **Somebody replaces single files.** The 4,096 inodes of each pass, the scrub, or any read finds that. A missing file, or a wrong size or header, makes the next
  pass read every inode before the disk is confirmed.

A disk with up to 4,096 files is checked exactly as before.

**Not measured.** A hard disk. The directory blocks of a million files, read in hash order, should take 45 s at 150 IOPS.
