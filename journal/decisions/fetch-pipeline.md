# The fetch pipeline

Unless stated, figures are from a shared 32-core AMD EPYC VM with a load average of 20 to 150, on 14
simulated sites with unshaped links. CPU-s are those of the client and all nodes for 1 GiB. The
current figures are in [fetch performance](../../docs/performance/fetch.md).

## Earlier steps

These were not measured separately.

| Commit | Change | Reason |
|---|---|---|
| 3249114 | The window follows rate times latency | A fixed one wasted memory at 1 Gbit/s and was too small for 10 |
| 001bafc | A read that starts inside a record requests the capsule with the data | Two round trips fewer when the pack seed is refused |
| a7857e8 | Eight streams to an origin | On a lossy 1 Gbit/s path, 1 stream gave 24 MB/s, 8 about 100 and 32 only 68 |

## CPU time

I expected system calls per TLS record, BLAKE3's goroutines or compression to lead the profile. None
did: records were batched already, the hash runs AVX-512 on the calling goroutine, and random data never
reaches the compressor. The largest avoidable cost was not in the data path. A restore made 512 requests
per GiB, and each authorization cost the cores 3.5 to 4 ms: a linearizable read and an audit record.

| Change | Before | After | Runs |
|---|---|---|---|
| One request to a store covers 128 MiB of the stripe, not 16 (7456f76) | Restore 7.9, 7.9, 9.7 CPU-s; cores 2.2 to 2.7, stores 2.5 to 3.7 | 5.1, 5.2, 5.2; cores 0.5, stores 1.6 | 3 alternating |
| One writer for each file, and `fallocate` on ext4 (cd857f9) | Client's system time 1.12 to 1.23 s | 0.74 to 1.02 s; its user time rose by 0.1 s, and a later comparison of whole clients showed no net gain without such stalls as below | 4 alternating |
| Origin helpers only while preparing is slower than writing; no separate write for a chunk's end (40a4d04) | Agent 2.04 to 2.21 | 1.71 to 1.83 | 4 each, in sequence |
| System calls of 512 KiB, not 256 (91b1ef6) | Medians: origin 5.8, restore 6.0 | 5.2 and 5.5; the ranges overlap | 6 each, alternating in pairs |
| Chunks of one row, held up to 1.5 windows, and a window of 1 latency, not 2 (7456f76, 40a4d04) | Client's RSS 300 to 370 MB | 160 to 245 MB | 3 and 6 |

The first write to a page that the hypervisor has taken back costs up to 4 CPU-s per GiB here, so single
runs vary by a factor of two. Streams that wrote to one file then also spun on its inode lock, for 4.8 of
a client's 12.7 CPU-s.

**Streams broke the detection of slow stores at first.** A 512 KiB section from a 50 Mbit/s store takes
84 ms, below the margin for hedging. The rule now compares whole streams up to the section. With links cut
to 50 Mbit/s after `protect`, two runs each:

| Slow sites | Before | With streams |
|---|---|---|
| Two | 8.9, 9.0 s | 8.8, 9.0 s |
| Four, of which two and three hold groups of the two stripes | 20.1, 20.6 s | 10.1, 10.4 s |

### All changes together

An idle VM, 62e583c against 42674a2 in three alternating runs of three reads. The later commit also has
other changes to the cores and stores.

| Medians and ranges | Before | After |
|---|---|---|
| 1 GiB from the origin, CPU-s | 5.2 (5.1 to 14.3) | 5.0 (4.6 to 5.2) |
| The same, wall time | 0.44 s (0.39 to 2.2) | 0.48 s (0.42 to 0.57) |
| 1 GiB from fragments, CPU-s | 7.7 (7.0 to 10.8) | 5.3 (4.8 to 6.3) |
| 5,000 files from the origin, CPU-s | 0.99 (0.92 to 1.21) | 0.99 (0.85 to 1.12) |
| 5,000 files from fragments, CPU-s | 1.33 (1.15 to 1.47) | 1.13 (1.03 to 1.32) |
| Restore on 4 cores, from the page cache | 1.25 to 1.47 GB/s | 1.53 to 1.82 GB/s |
| The first restore on 4 cores; stores now bypass the page cache when they write | 1.19 to 1.41 GB/s | 1.21 to 1.38 GB/s |
| CSV on 8 cores under load; the load itself became cheaper too | 3.6, 4.6, 4.8 s | 2.7, 3.4, 3.4 s |

The gains on the origin path that the loaded machine showed mostly vanish on an idle one, and its wall
time with 32 cores is slightly worse. `cat` and S3 reach a fifth of the Go client's rate in
`test/reads`. Both write to a pipe there, which I suspect but did not profile.

### Tried and dropped, without a commit

| Idea | Result |
|---|---|
| `O_DIRECT` at the destination | 0.45 CPU-s per GiB against 0.19 with `fallocate` (0.34 without), and 3 s of wall time |
| `O_DIRECT` reads at stores | Not built: a cold read through the page cache costs only 0.25 more than a warm one, and popular data stays cached |
| The relay sleeps 1 ms to gather bytes | Gateway 0.85 to 0.73, but wall time 0.57 to 0.83 s |
| AES-CTR for records, since BLAKE3 authenticates them anyway | 4.1 GB/s against GCM's 2.5, or 0.18 CPU-s. Too little for skipping a tag |
| Go 1.27 | Its GCM has no VAES code either |
| No hashing at the agent | Refused on paper. A project grants the pinned bytes only, so the agent must not send a changed block, whatever the client does with it |
| Four visitors for each chunk of small files | Never measured. Chunks of one row give the same parallelism |

### What is left

`perf record -a -g` of one read each, by call stack, in CPU-s:

| Cost | 1 GiB, origin | 1 GiB, fragments | 5,000 files, origin | 5,000 files, fragments |
|---|--:|--:|--:|--:|
| AES-GCM | 0.71 | 1.19 | 0.05 | 0.10 |
| TCP and `splice` | 1.20 | 0.73 | 0.09 | 0.06 |
| Opening, reading, creating and writing files | 0.61 | 0.68 | 0.31 | 0.34 |
| BLAKE3 and CRC32C | 0.53 | 0.30 | 0.09 | 0.03 |
| `memmove`, mostly into and out of TLS records | 0.31 | 0.45 | 0.04 | 0.03 |
| Go's scheduler | 0.31 | 0.34 | 0.08 | 0.10 |
| The 14 cores, idle time included | 0.28 | 0.43 | 0.11 | 0.19 |
| Page faults | 0.05 | 0.21 | 0.07 | 0.16 |
| The rest: handshakes, garbage collection, exit; none over 0.08 where I looked | 0.55 | 0.79 | 0.34 | 0.42 |
| Total | 4.55 | 5.12 | 1.19 | 1.43 |

The first four rows alone exceed half of a peer's 4.7 CPU-s. They could shrink only with a faster AES-GCM
inside `crypto/tls`, kernel TLS (absent from this kernel), or no TLS around ciphertext. Removing the
`memmove` needs a record layer of our own.

## `--source auto` used fragments while the origin was up

Reading the code gave two causes, and a benchmark a third, which is the likely one.

1. `net/http` fills the caller's whole buffer from a chunked body. A stream under 350 kB/s therefore
   looked silent for 1.5 s, and one under 52 kB/s failed even with `--source origin` (3d251a8).
2. One stalled TCP stream ended the origin phase although seven others flowed (faa0d7a).
3. I took those for the answer, until `bench turnaround --fail fetch:origin --fail-silently` ran as fast
   as without a failure. The gateway keeps four idle connections of an agent and let a client wait for
   another only within 3 s of the agent's last sign of life. After a quiet period, the fifth of eight
   connections often came before the agent's first answer, and was told that the agent was absent. That
   happened in 5 of 9 runs, and in 0 of 6 after d47e5c3.

## A read with a per-file key

Resolving, reading the capsule and asking the holders each need a linearizable read: 1 + 2 + 2 round
trips, measured as 5.3.

| Option | Verdict |
|---|---|
| Cache keys in the client | Helps only a second read of the same file |
| A ticket from the refused seed request | A key request that starts after a revocation would succeed |
| **One call that names the file first and sends the capsule later** (350064c) | 4.3. The call starts before its authorization, like any other |

The price is seven more authorizations for a small read whose pack seed then turns out to be granted. A
client skips them while its latest seed request was granted.

Chunks of one row put a block and its capsule into different chunks, which made a range take 7.8 round
trips until c61809d. Only `bench latency` showed it.

## Ranged reads from degraded fragments

`cat` and S3 read in parts of up to 16 MiB, and two parts that shared a row each read all of it to decode.
With two of ten groups missing, 48 MiB cost 1.40 times their size. Parts now end at row boundaries: 1.03
(98e0183). The rest is the one block that straddles each boundary.

## Small files at long round trips

On separate machines, 200,000 files arrived at 76 MB/s and large files at 92, where TCP gave 103. The
simulator shows no stall at 150 ms: the link is full from 1.2 s to the end, and 60,000 files took 7.6 s
against a limit of 6.5. It has no loss, so idle streams leave their share to the others. When each stream
has a limit of its own, every request's authorization is idle time: 11.7% in
`TestMinShareCountStreamsFlow`. The next request now starts one latency before a stream ends, which leaves
under 2% in that model (e0c8753). It has not been measured on a lossy path.
