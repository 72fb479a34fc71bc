# Large files at 10 Gbit/s

**Problem.** `bench/large.sh` had a ratio of 2.9 to 3.0 against 2.0 to 2.9 with 6960906, and its `protect` took 8.5 to 9.4 s against 6.1.
Multipath sessions were the suspect. All runs below had 32 otherwise idle vCPUs.

## Sessions were not the cause of the time

Single runs on one ext4 disk, in this order, in seconds:

| Binary | `protect` | `fetch` | Restore | CPU-s of the stores in `protect` |
|---|--:|--:|--:|--:|
| 6960906 | 7.1 | 13.5 | 13.6 | 25 |
| With sessions | 8.5 | 12.6 | 11.4 | 35 |
| The same without sessions | 8.9 | 5.9 | 5.8 | 21 |

A trace of the second run had all stripes encoded after 4.8 s, with the link full, and all acknowledged 3.4 s later, within 3 ms of each
other. Its fetch paused for up to a second with open requests and nothing to send. `dd` then showed that such a machine's disk makes 0.60 to 0.83 GB/s
of random bytes durable, and accepts 2 GB/s of zeros without a sync. All 14 sites share that disk, and the job writes 14.7 GB,
so the floor of the ratio on it is 1.7 to 2.4. The first run on a new VM is also slow for both binaries, probably because its memory is untouched.

On tmpfs the same job gave 1.59 and 1.81 with 6960906, and 1.48 and 1.55 with the changes below; the acknowledgements followed within 0.4 s.

A later series on the disk varied the order, and sampled `/proc/diskstats` every second:

| Run | Binary | `protect` | `fetch` | Restore | Ratio | CPU-s | Lookup p99, ms |
|--:|---|--:|--:|--:|--:|--:|--:|
| 1 | e0895102 | 8.6 | 13.3 | 13.5 | 3.54 | 350 | 118 |
| 2 | 6960906 | 11.4 | 10.3 | 6.0 | 2.80 | 178 | 43 |
| 3 | 6960906 | 10.7 | 6.5 | 6.0 | 2.37 | 157 | 4.9 |
| 4 | e0895102 | 10.0 | 3.9 | 7.6 | 2.18 | 214 | 42 |
| 5 | e0895102 | 9.9 | 3.9 | 5.5 | 1.96 | 216 | 1,245 |
| 6 | 6960906 | 10.7 | 4.1 | 6.3 | 2.18 | 164 | 43 |

Both binaries write 20.1 GB with the dataset. The disk takes either about 0.4 or about 1.25 GB/s from both, and a phase is slow while it takes 0.4.
The ratio follows the position, so the loss of the first series did not recur; the cause of the disk's two rates is not established. The CPU time is
30% higher, and the lookup p99 of run 5 is unexplained.

## They did cost CPU time

| Change | Evidence in the stores' profile of 28 CPU-s |
|---|---|
| `TCP_INFO` by a raw system call | The runtime's monitor thread took 2.7, and the call 0.6 |
| Frames of 4 ms, not 1 ms, until a packet is lost | Parking goroutines took 3.6 |
| A window shrinks while 4 MiB wait for the reader | Copies from up to 32 MiB of cold buffers for each upload took 1.7 |
| The first window and flight grow with the declared rate | None; a request of 16 MiB waited two round trips for credit |

They were measured only together: in a protect of 1 GiB, the stores took 3.7 CPU-s instead of 5.5, against 3.0 with 6960906 (single runs).
The agent still copies each byte twice more than with one connection for each request, and the new fragment trailer costs the stores 1.4 CPU-s for 4 GiB.

## What remains on tmpfs

The target of 1.35 is 13.9 s, and the runs took 15.3 and 16.0. `publish` and `grant` take 1.4 s. `protect` takes 1.1 to 1.2 s beyond its 4.3 s on
the link, `fetch` 0.55 s beyond 3.44, and the restore 1.4 to 1.9 s beyond 3.1. In the restore, the sessions alternate between idle and a full link.
