# A mirror owns what it wrote

**Problem.** Refreshing a download hashed every file, transferred a whole 95 MB file for one changed byte, and left renamed
directories in place twice. A tool that deletes must also never take a reader's file for its own.

| Question | Choice | Rejected |
|---|---|---|
| What may it replace or delete? | A file whose record says that the mirror wrote it, and that still has that hash | Adopting equal files that it finds. A mirror onto the originals would then delete one that leaves a project |
| How does it know that without reading? | A stamp of size, mtime, ctime and inode, which is only a cache: after a move the files are hashed once | The stamp as the proof, which a `cp -a` of the mirror would end |
| What if it is killed? | The intended version is synced before a job writes, so the next run recognizes the file | Recording afterwards only, which turns the last files into conflicts |
| Where is the state? | One append-only log with an index in memory | Pebble, which ends the process when its disk is full. That is an ordinary event for an output directory |
| Which blocks are unchanged? | The origin lists the leaves of its block tree, 32 bytes for 256 KiB, without reading the file. The result is hashed whole | A descent through the proofs of single blocks, which needs no new request but one round trip for each level. Rolling checksums, which need a pass at the origin |
| When does it delete? | After all transfers, and not after a failed one | During the sweep of each directory, which removes the source of a rename to a later path |

## Gains

One run each, with 200,000 files of 64 bytes, on a saturated machine, so only the counts are firm.

| Change | Effect |
|---|---|
| Reuse of blocks | One changed block of 95 MB: 366,016 bytes, of which 103,872 are the last block |
| Local copies | A renamed directory: 0 bytes |
| Stamps | 2.3 to 2.9 s, against 1.3 to 1.4 s for `rsync -a`. The listing is then the cost |
| No listing if a project has the version of the last run | At first **slower**, 3.9 to 4.4 s. I blamed the garbage collector. `strace` showed one opened directory for each file, because concurrent transfers interleave the records. They are now sorted in batches |

A collection has no version, so its mirror is always listed. A durable copy is read whole, although its pages have the same leaves.
