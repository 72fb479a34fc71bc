# Writing blobs

Every protect cost as much as the first: a rename, a duplicate or 1 MiB of change sent whole files again.
Figures are from the real binary on 14 simulated sites with 1 Gbit/s links and the layout `8+2 x 8+1`, on a shared
machine with a load average of 90 to 400. "Sent" is all that left the owner's site. Each row was run once.

| Case | Sent | Target |
|---|--:|---|
| Five links and copies of 20 MiB | 25.2 MiB | Once, which is 25 MiB |
| Append, overwrite 1 MiB of 300 MiB | 1.42, 1.76 MiB | 3 MiB |
| The same in 4 GiB | 1.44, 1.77 MiB | 3 MiB |
| The same in a sparse file of 17 GiB, with three tiers of pages | 1.65, 1.55 MiB | 3 MiB |
| 3.4 GiB with 16 MiB of data | 20.3 MiB; the restored file takes 16 MiB | Its data |
| 4 GiB, agent killed after 3,899 of 5,130 MiB | 1,523 MiB more, so 292 MiB twice | The stripes in flight |

## A stripe's size precedes its bytes

The reservation needs the size, and a resend needs any range again. With compression, that takes a planning pass.

| Option | Result |
|---|---|
| Read every block while planning | Not built. It adds a copy of all incompressible data, an estimated 5% of the agent's CPU |
| Let the scan store a codec per block | Not built. It changes the cache's format, and costs a point read per small file |
| Sample 4 KiB of each block, and read only those that may compress | Chosen. A block that is random only in its middle stays uncompressed |

Compressed blocks and files of one block stay in memory until they are sealed, so they are read once. A stripe
ends at 112 MiB of them. A resend compresses again, and checks the size and the checksum. Releasing a block when it
is sealed, instead of with its stripe, cut the peak for small files from about 1,040 MiB to 610–820 MiB.
The samples of a cold file on one spinning disk may cost as much as a second read; that was not measured.

A hole that the file system reports still has to match its chaining value, because a file on tape may look like
one. That hashes zeros, as the scan does. The scan still reads holes, since nothing could verify its answer.

## Incompressible data

Three alternating runs each. "Format 1" is this release with snapshots and the old records.

| | 35c7da3 | Format 1 | Format 2 |
|---|---|---|---|
| 1,100 MiB, seconds | 12.18, 12.01, 11.86 | 12.84, 12.02, 12.13 | 12.01, 11.99, 12.08 |
| Stored bytes | 1,625,426,820 | The same | −0.12% |
| 100,000 files of 1–16 kB, seconds | 10.12, 9.82, 9.63 | 11.43, 10.93, 11.06 | 12.33, 11.76, 11.25 |
| The same later, at a load average near 100 | 9.57, 9.54, 9.54 | | 10.34, 10.54, 10.46 |
| Sent MiB | 1,097 | 1,146 | 1,153 |
| Agent's CPU seconds | 13.6 to 14.7 | 14.9 to 15.8 | 16.3 to 18.8 |
| Agent's peak MiB | 392 to 487 | 392 to 458 | 610 to 822 |
| Stored bytes | 1,225,354,050 | The same | +0.15%; +0.39% in allocated blocks |

**Small files miss the target of 2% by far: they are 8% to 10% slower.** The link is the limit, and it carries 5% more.
Most of that is there with format 1 too, and is probably the snapshot's entries, which the owner's core
replicates. The rest of the time is before the first byte and after the last. The extra CPU is in copying the
retained files, three HMACs per file instead of one, and the estimate of entropy; capsules still take half.
[Small files](small-files.md) continues this.

A wrong guess: that examining 512 files at a time made the planner wait for its slowest thread. With 2,048, the
link was idle for 0.58 and 0.87 s, against 0.54 and 0.72 s, so that change was dropped.

## Compression

The size of synthetic tables in blocks of 256 KiB, relative to `zstd -1` of the whole file. The target is 1.25.

| Table | Ratio of `zstd -1` | Fastest level | Default level | Better level |
|---|--:|--:|--:|--:|
| Three with random measurements | 2.4 to 7.2 | 0.97 to 1.05 | 1.01 to 1.07 | 0.92 to 0.97 |
| Five regular ones | 8 to 41 | 1.01 to 1.21 | 1.06 to 1.49 | 1.01 to 1.37 |
| Numbered rows | 24 | 1.86 | 0.69 | 0.70 |
| A log with timestamps | 22 | **1.27** | 1.63 | 1.48 |
| Short cycles in every column | 15 | **1.40** | 2.09 | 2.00 |

A higher level is not smaller on regular data. Smaller windows and zstd blocks of 128 KiB fixed no miss either.
So a block that shrinks eightfold is also compressed at the default level, and the shorter frame wins. That costs
such blocks two to three times the CPU. Two of the eleven tables still miss. End to end, 30 MB of the log were 1.28.

## The root shares the last stripe

A page needs its children's keys, which change if their stripe is written again. Waiting for the parts to commit
would idle the link, or leave the root a stripe of a few KiB. Blocking in the encoder until then could hold every
worker while an earlier stripe needs one. So the root is sealed with the keys of the parts in flight, and only its
commit waits. If a part has been written again meanwhile, the root's stripe is aborted and written again too.

## Fragmentation

A bound on a blob's ranges was the first plan. But overwrites also split the ranges of the first, large stripe, so
only a full rewrite lowers that count. The cost of a read is in stripes, and the writer reads each changed page
anyway. So a page may reuse blocks of 4 stripes and one more per 16 blocks; past that, it keeps the largest half.

A file of 64 MiB got 999 random overwrites of 4 KiB, on five sites with round trips of 10 ms. A version cost
0.78 MiB of payload on average and 7.5 MiB at most, against 0.27 MiB without the bound. Restores of the first
version took 0.75 to 0.83 s, and of the 1,000th 0.77 to 0.85 s, in five alternating runs. Nothing was compacted.

## Duplicates

A job remembers its last 131,072 to 262,144 hashes, and links a duplicate once every earlier stripe has finished.
A refused link, as after a change of the original, is planned again. Files of several blocks wait for one
`PlanBlobs` call to the agent's core, since a predecessor decides what is worth compressing. Files of one block
skip it, because the snapshot's stage has linked those already.
