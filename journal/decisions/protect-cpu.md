# The CPU time of `protect`

## Problem

Writing 1 GiB on unshaped links cost 9.3 to 10.3 CPU-seconds, as much as restic and MinIO, and the
target is half of theirs. One agent on 4 cores reached 0.69 to 1.24 GB/s, and the target is 1.25.

"Quiet" below is a VM with 32 AMD EPYC vCPUs that ran nothing else, with
`AGENT_CORES=0-3 bench/protect.sh BINARY unshaped`. Its speed differed from session to session, so
only figures in one table row compare. "Loaded" is the same kind of VM at a load average of 40 to 200.
There, totals vary by more than most changes gain, so those gains are read from `perf` profiles.

## Roofline

GB/s on one loaded vCPU, in pieces of 64 KiB. An idle core is up to twice as fast.

| Data in | AES-GCM | BLAKE3 | CRC32C | `subtle.XORBytes` | Vectorized XOR of 8 cells |
|---|--:|--:|--:|--:|--:|
| L2 cache | 2.5 | 4.7 to 5.3 | 18.6 | 24.5 | 96 |
| Memory | 2.0 | 2.3 to 4.2 | 2.8 | 6.3 | 7.4 |

| Pass | Bytes per byte | CPU-s per GB at those rates |
|---|---|--:|
| AES-GCM | 1 for the record, 1.25 at each end of TLS | 1.40 |
| BLAKE3 | 1 to publish, 1 to verify, 1.41 at the writer, 1.41 at the stores | 0.96 |
| Copies, at about 7 GB/s | 2 from files, 2.5 in sockets, 5 around `crypto/tls` | 1.35 |
| Both parities, CRC32C | | 0.30 |
| Sum | | 4.0 |

The sum leaves no room for TCP, the disk or the scheduler under a target of about 5.

The BLAKE3 library does use AVX-512, and `content` already avoided its goroutines. TLS records were
already batched into large system calls. Both suspicions were wrong.

## Changes, each by itself

CPU-seconds per GB in all stores, unless stated.

| Change | Machine | Before | After |
|---|---|---|---|
| Direct I/O from two batches, one goroutine for each disk (4efc4a2) | Quiet | 10.77, 3.71, 3.41 | 3.82, 3.69, 3.60 |
| Huge pages for the batches (4d7f048) | Quiet | 3.82, 3.69, 3.60 | 3.57, 3.38, 3.27 |
| GOMAXPROCS follows the load (51efdf6), without huge pages | Quiet | 3.82, 3.69, 3.60 | 3.37, 3.20, 3.39 |
| Local parity in one pass before hashing (68577f3): `AddRow` | Loaded | 0.50 to 0.59; agent 0.62 | 0.42; agent 0.53 |
| The low-water mark stays raised, and bulk sockets use raw calls (9c3f3f3) | Loaded | 4.6 to 6.2 | 4.6 to 5.7: within the noise |
| Linux AIO in place of the goroutines (7ba8de0), 4000 MiB | Quiet | 2.83, 2.34, 2.21 | 1.91, 1.92, 2.01 |
| One iterator finds a commit's existing copies (0f75936): `saveItems` of 20,000 files in 14 cores, CPU-s | Loaded | 1.91 | 0.63 |

On 1 Gbit/s links, all of them together took the stores from 5.45, 4.91 and 5.51 to 3.95, 3.69 and
4.02, in the same wall time (loaded, alternating with 62e583c).

I expected direct I/O alone to save 1.3 s per GB, the cost of `pwrite` and writeback in the profile.
It saved nothing in the median. Nine threads woke for each batch, the runtime's monitor took their
processors away, and the kernel pinned 224 pages for each write. It only removed the worst case, in
which a VM must obtain 1.4 GB of new page cache from its host. The gain came with huge pages and AIO:
the write calls fell from 0.42 to 0.09 s, and the monitor and the scheduler from 0.56 to 0.28 s.
The goroutine version is 4efc4a2, and 7ba8de0 removed it.

## Costs

- The first read of a long fragment comes from the disk. That adds about 0.25 CPU-s per GiB.
- An upload holds 16 MiB where it held 0.6. Batches of 4 MiB cost 3.59, 3.84 and 3.47 against 3.37,
  3.20 and 3.39 (quiet, before AIO).
- A VM that returns free memory to its host pays for each new huge page: 0.5 to 1.2 CPU-s for the
  first stripe of ten idle stores. So only buffers of 8 MiB get them (6cce722), and short groups use
  smaller batches (96eedca). The agent's buffers gained nothing from them.

## What failed, or was not built

| Option | Result |
|---|---|
| Selecting capsule table entries from transposed words | Best of 25 runs: 67.6 µs against 66.5; medians 89 and 98. Dropped without a commit, like the attempt in `keys.md` |
| Sending group streams without TLS, since they are encrypted and their hashes are compared | Would save about 1.5 s per GB. Not built: a recording of the network plus one released key would bypass the stores' check of the grant |
| A checksum in place of the writer's fragment hashes | Would save 0.3 s per GB. Not built: the manifest's hashes would be the stores' word alone, and regeneration relies on them |
| No verification before encryption | Would save 0.2 s per GB. Not built: a changed file would be saved under its old hash, and a nonce could seal two plaintexts |
| Only the pack's capsule, and none for each file | Would save a quarter of the small-file cost. Not built: the grantee of one file could then get its key only from someone who knows the seed, which opens the whole stripe |
| Encoding a segment at a batch's edge once | 0.05 s per GB by calculation. Not built |

## What remains

Loaded, at 7ba8de0, in ms of CPU time for 1 GiB.

| | AES-GCM | BLAKE3 | TCP | Parity, CRC | File reads | Copies | Disk calls | Scheduler, monitor | New memory | Rest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Agent | 920 | 664 | 481 | 270 | 266 | 185 | | 123 | 38 | 227 |
| Stores | 496 | 361 | 362 | 243 | | 193 | 351 | 282 | 545 | 418 |

AES-GCM is the largest entry. Go's implementation does not use the processor's vector AES
instructions, and `crypto/tls` accepts no other. The cores add 0.3 s for each second, mostly heartbeats.

20,000 small files cost 7.8 CPU-s on the loaded machine, and restic 5.5. About 2.0 is the capsules'
five fixed-base multiplications, 2.0 the rest of the agent with `publish`, 1.2 the stores, and 2.6 the
cores, where each of 14 replicas records every file twice. restic has neither keys for each file nor
replicated metadata. Half of its time is less than those two items alone.

## Result

Quiet, at d8f648f, three runs of `bench/peers/compare.sh unshaped`: 1 GiB takes 6.9 to 7.6 CPU-s with
`publish`, which is 0.71 to 0.80 of the peers'. Small files take 7.6 to 8.0, 1.48 times restic's. The
target of half is missed in both. The small-file ratio at 20,000 files was 1.9 before, in one loaded
run; the earlier quiet 1.4 was for 5,000 files, where restic's key derivation weighs more.

The comparison changed too. MinIO's client no longer hashes a file before its upload, which took its
write from 11.2 to 10.5 CPU-s (loaded, one run each). restic's `--pack-size 64` saved nothing and slowed
its restore, so it keeps the default. Restores start from a cold page cache for every system.

The same three runs on the loaded machine, whose host takes back free memory, gave 8.67, 8.01 and 8.76
for 1 GiB, and 9.95, 8.55 and 9.19 for small files against restic's 6.35, 7.72 and 6.66.
