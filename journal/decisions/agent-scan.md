# Scanning in bounded memory, with a disposable cache

**Problem.** A rescan must find changes and deletions among up to 50 million files, at 200,000 files/s
or more, in memory that depends on neither the tree nor one directory. A read error must never look
like a deletion.

All figures: shared 32-vCPU VM at a load average of 30 to 40, warm cache, empty files, through the CLI
on three simulated sites.

## Two passes instead of a merge

| Option | Why not |
|---|---|
| Sorted walk merged with the cache (not built) | Sorts each directory in memory, and infers a deletion from a listing, so every listing error needs special care |
| Mark and sweep with a scan number in each record (not built) | Writes every record on every rescan |
| **Pass 1: stat every cached path. Pass 2: list directories for names without a record** | Chosen |

A deletion is then an `ENOENT` for that very path. Both passes read one snapshot, so each path is
handled once, and both split into chunks that run on any worker. The price is one cache lookup per
name in pass 2.

## That lookup went wrong three times

| Version | First publish, 900,000 files | Rescan, 900,000 | Rescan, 400,000 in one directory |
|---|---|---|---|
| `SeekGE` on the snapshot | **104.6 s**, 505 CPU-s | 1.6-2.2 s, 6.3 CPU-s | |
| `SeekPrefixGE` with Bloom filters | 3.5 s | 1.9-2.2 s, 9.0 CPU-s | |
| No filters; no lookups if the snapshot is empty | 2.8 s | 1.4-1.7 s, 6.9 CPU-s | 2.8-3.1 s, 10-11 CPU-s |
| Sort up to 65,536 names before the lookups | 2.1 s | 1.0-1.1 s, 7.5 CPU-s | 0.9-1.0 s, 3.1 CPU-s |

1. A seek on a snapshot steps over every newer key until it finds a visible one. During a first scan
   all keys are newer, so the scan was quadratic. A benchmark of 200,000 files hid it (117,000 files/s
   looked like a loaded machine); the full count showed it at once. A prefix seek stops at the key.
2. Bloom filters were a wrong guess. Reading filter blocks took a tenth of the profile, and a rescan
   looks up keys that exist.
3. ext4 lists names in hash order, so a chunk of 1,000 names of a huge directory touched a different
   block of the cache for each name.

The wall times of the 900,000-file rescan in the last three rows follow the machine's load more than
the code; the CPU column is the better guide.

## The cache has no write-ahead log

A record is written only when its batch is committed, atomically with that batch's (epoch, sequence).
Whatever prefix of the writes survives a crash is therefore a past state of the index. If `BeginEpoch`
reports the same batch, the cache is current and a restart costs nothing; otherwise one listing repairs
it. A storage error swaps in an empty database, which is the same path again.

An agent that has been fenced and has no changes would never notice, so each rescan sends one empty
batch, concurrently with the scan.

## Block trees are pages in the same database

A Bao outboard file per large file costs an inode each and 64 bytes per block. Pages of 256 chaining
values cost 32 bytes per block, and the levels between are recomputed on load. Each page is verified
against the requested hash, so pages need no versioning or invalidation: a stale one reads as missing.
Files of one block have no tree and are served without touching the cache.

The library's `Sum256` starts goroutines and makes 11 allocations per 256 KiB block (4.2-4.8 GB/s).
Recursing over `guts.CompressSlice` makes none (4.7-5.2 GB/s).

## Unmounted file systems

Recording each file's device number was rejected on paper: NFS device numbers change at reboot, so real
deletions would be refused afterwards. The scan records which directories are mount roots instead. An
empty root is refused regardless, because the agent cannot see an export that is unmounted on a server.

## Background changes go through one queue

A scheduled scan of 50 million files at 10,000 files/s takes 83 minutes. Holding the collection's lock
for that long would stall notifications and `publish`. So the scheduled scan only detects: it takes no
lock, reads no content, and puts differing paths in the queue that notifications and failed reads use.
Short rounds index the paths that have been quiet for 2 s, and `publish` interrupts a round.

inotify is called directly, in 110 lines, instead of through fsnotify. Watches are added on directories
that the scan has already opened without following links, and adding one again renames it, which is
what a moved directory needs.
