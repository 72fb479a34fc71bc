# Reconciliation by headers, disk errors and the scrub

## Problem

In 35c7da3:

- A reconciliation compared file names with manifests, and a fragment has its final name from its first
  byte. A site reverted to an image taken during an upload counted as whole. `TestOldImagesAreReconciled`
  waits 5 minutes there, and ends with "has no complete header".
- The pause after a pass was 1,000 times its duration, which included waiting for the cores. After an 8 s
  partition, a removed fragment was still missing 5 minutes later. It is now rebuilt in the next pass.
- Only EIO was damage, and the scrub depended on a listing of every disk. With one directory
  replaced by a file, a flipped bit on another disk outlasted 5 minutes of a 1 s scrub interval.
- The scrub read one group at a time, so it never exceeded nine disks' rate.

## Headers or names

One disk with 200,000 fragments in one directory, ext4 on a shared virtual SSD under load. File contents were
evicted from the page cache before each run; inodes and the directory were not. Three runs each.

| Step | Time | Read |
|---|--:|--:|
| List the directory | 0.10 to 0.13 s | |
| `stat` each file | 0.6 to 0.9 s | |
| Read each header | 30 to 45 s | 781 MiB in 200,000 requests |
| A whole reconciliation, without the cache | 34 to 40 s | |
| A whole reconciliation, with it | 1.4 to 2.4 s | |

A hard disk was not measured. At 8 ms a seek, the headers take 27 minutes, which is too long for every pass and
for every start. The inodes of those files lay in 12,802 blocks, in 431 runs of ext4's inode readahead, so
a cold `stat` of all should take seconds.

| Option | Verdict |
|---|---|
| Read every header in every pass | Too slow, as above |
| Put position and generation in the name, by a rename after the sync | Not built. The one name per stripe is what keeps two fragments off one disk. The rename adds a directory sync to each write, the fragments of 35c7da3 still need their headers read, and nothing would be fixed before activation |
| A log position on each disk, below which all is known to be complete | Not built. A generation dates a reservation, not its last write, and a file-by-file copy is not one moment |
| **Read the header of each file that changed** | Chosen |

The cache has 8 bytes per file: a hash of inode, ctime, mtime and size, and of the manifest's position,
generation and hash. It lies on the disk that it describes. A block-level image thus has a cache that is no
newer than its files, and a file-level restore changes every ctime. No name or format changed, and 35c7da3
ignores the file.

A complete header had to be made to mean complete cells. The final header and the cells shared one sync, so
an image could hold the first without the second, and a preallocated file has its full size throughout. The
writer now syncs such a file before it completes the header. Mean time to upload a group of nine 4 MiB
fragments, in alternating runs on a loaded machine: 75, 74, 63 and 82 ms before, and 79, 70, 70 and 83 ms after.
Smaller fragments get no second sync; they rely on the file system to extend a file only after its data.

What remained, until [disk confirmation](disk-confirmation.md): an old image counted as whole from the store's start until the pass reaches the stripe. That
is seconds with a valid cache, and up to a pass over all headers without one. `status` says "not yet" meanwhile.
Withholding the heartbeat until then was rejected, because a restart within 10 s is never seen as down, and
an upgrade would take each full store down for half an hour.

## Errors

The list is now of what is *not* damage: a lack of resources or of permission. A correction that fails stays in
a set of retries and raises a warning. Before, damage that a scrub found during a partition was forgotten
for 14 days.

The test that fails each operation in turn identifies an operation by kind, path and occurrence, since the
order of concurrent calls varies. It found that a failed `stat` of an absent file failed the write with a
misleading "no such file". Rereading found a worse fault in the first version: once a read error was damage,
an unreferenced file with an unreadable header was deleted, although it could be a misplaced only copy. It is
now kept until every position of its stripe is known to exist.

For a directory that cannot be listed:

| Option | Verdict |
|---|---|
| Fail the disk | Moves every fragment of the disk, and needs a spare |
| Skip the directory | Every write of a stripe in its range keeps failing on that disk |
| **Rename it, and link what can be reached into a new one** | Chosen. A link never overwrites, so it needs no stripe lock. Files that the listing omits are recovered by the names in the manifests |

It was tested with injected errors and with a file in place of the directory, not on a corrupted file system.

## Scrub

Each disk has its own position and pace, and lists the manifests itself, so a slow or hung disk delays no
other. One store, groups of nine 4 MiB fragments, 48 MiB per disk, three runs each, in MiB/s. The data was
on one device, so this measures the pacing and not the disks.

| Disks | Before | After |
|--:|--:|--:|
| 9 | 143 | 143 |
| 18 | 143 | 282 to 284 |
| 36 | 143 | 513 to 556 |

## fsck

A check is resumed by a stripe ID, which the command prints, and not by a state file: both sides already
advance in that order. The position passes a stripe only when no difference before it is unresolved, and stops
at a store's failure. `--names-only` uses the reconciliation's check, since names alone are no evidence.
