# Renames, and a ctime that changes alone

## Problem

Records were found by path, so renaming a directory hashed all its files. After `chown -R`, `cp -al` or a remount
every file was hashed in rounds that held the collection's lock, and new files waited for all of them.

## What makes a rename safe

A trusted record says that an inode had one hash at one ctime, and [every later write](scan-trust.md) changes that
ctime. The path is no part of that evidence. So an index by (device, inode) gives a file at a new path the hash and
the block tree of a record with the same inode, ctime, mtime, size and mode. Renaming a directory changes none.

Files that are written together often have the same size and times, so the inode must really be the same one:

| Hazard | Defence |
|---|---|
| Two file systems in one collection have the same inode number | The device is in the key. The root's is stored as 0, since device numbers change between mounts |
| FUSE, SMB or FAT gives a sibling that number after a remount | Only listed file systems reuse a hash from another path |
| A deleted file's inode is allocated again | The new file has a later ctime, because the record was read a tick after its own |

The first plan remembered only deleted records. It misses a command that scans the new path before anything has
scanned the old one. The opposite order occurs too, so an entry and its tree stay for a day after their path.

**Renaming a file changes its ctime, so it is hashed again.** Inode, birth time, size and mtime are all equal after
`mv`, but also after a write in place, `touch -r` and `mv`. With the old hash, `protect` would link the old blob and
report the new content as saved. Notifications cannot close the gap: they miss a write through a hard link elsewhere,
and every write by another machine.

## A ctime alone

It proves nothing either way, so the file is always hashed, but last. Such paths go to a set in the stat cache,
which may hold a whole collection.

- A command reads them in a third pass, after its other files, and does not end before. It holds the lock meanwhile.
- In the background, four readers hash them without the lock, and write only the inode index. The round that follows
  finds the hash there. Interruptible rounds of low priority were not built: they never finish a large file in a busy
  collection.

## Whole seconds after an upgrade

Release 35c7da3 may have hashed a file within the second of a later write, if the server's clock was behind. Its
records have no time of hashing, and an agent cannot read the server's clock. A bound from the cache's creation time
assumes that offset, and excludes nothing written since. Only the content tells, so **no scan can both skip the recall
and report the file as unchanged**. These records are now deferred like the others, and the background skips files
on tape: an upgraded agent recalls nothing by itself, and hashes a file once it is back on disk. A `publish` or
`protect` recalls those that it covers, once.

## Measurements

Five simulated sites, one run each:

| Case | Result |
|---|---|
| `protect` after renaming a directory of 27,001 files | No stripe; the agent sent 121 bytes per file |
| The same with 50 files of 2 MB | The agent read 36 kB in all, and 350 kB for a second rename and a read of one block |
| Stat cache of the 27,001 files, after the rename | 6.7 MB |

`BenchmarkRescan`, 900,000 files, one run each at a load average of 100 to 190, which is too noisy to rank them:

| | Rescan, CPU per file | First scan |
|---|---|---|
| Before | 7.1 µs | 141,000 files/s |
| After | 9.2 µs | 182,000 files/s |

An unchanged file costs no lookup, and neither does a first scan, which writes one more key per file.
