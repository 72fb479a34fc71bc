# Which tuning of the transport users can notice

**Problem.** Five mechanisms were added mostly to save CPU time, and some were never measured alone
([transport](transport.md), [index-cpu](index-cpu.md), [protect-cpu](protect-cpu.md)). The targets of half
the CPU of etcd, MinIO and restic are withdrawn. A mechanism now stays only if it gains 10% in turnaround,
lookup p99, a peak rate or the latency of a small read.

| Mechanism | Largest effect of removing it | Verdict |
|---|---|---|
| Lookup protocol | Lookup p99 1.7 to 4.0 ms; peak lookups 44% fewer | Kept |
| Empty SETTINGS frame | A cold read from fragments takes 6.3 round trips for 5.3 | Kept |
| Raw socket calls | Lookup p99 on 8 busy CPUs 3.9 to 5.9 ms | Kept, now in race builds too |
| `SO_RCVLOWAT` | Within the noise | Removed in 411d8a8 |
| Hand-written HTTP client | Peak `protect` 0 to 9% slower, in three series | Removed in 5138a9e |

**Method.** One binary had a temporary switch for each mechanism. The variants ran in rotating order, each
on a new federation, on an otherwise idle VM with 32 AMD EPYC vCPUs. Every answer was checked, and none
failed. The GOMAXPROCS controller was on unless stated. Rows name what was removed, and a figure with
parentheses is a median and a range.

## Lookups

`bench index` with the options of `bench/etcd/compare.sh`; the peak runs for 4 s without a warm-up.

| Removed | Load: p99, ms | Load: CPUs | Peak: thousand lookups/s | Peak: thousand changes/s |
|---|---|---|---|---|
| Nothing | 1.67, 1.75, 1.56 | 2.3, 2.1, 2.4 | 228, 229, 218 | 367, 356, 340 |
| Lookup protocol | 3.98, 4.26, 3.12 | 3.2, 3.6, 3.3 | 137, 123, 127 | 347, 325, 344 |
| Raw calls | 1.55, 1.90, 1.85 | 3.2, 3.2, 3.5 | 226, 208, 208 | 346, 327, 321 |

## Small reads over 100 ms

`bench latency`, in round trips; the worse of a file and a range. The three variants ran at the same time.
A warm read took 3.1 to 3.2, or 4.1 to 4.2 with a file key, in all of them.

| Removed | Cold, origin | Cold, pack seed | Cold, file key |
|---|---|---|---|
| Nothing | 5.26, 5.27, 5.26 | 5.26, 5.27, 5.27 | 6.24, 6.26, 6.27 |
| SETTINGS frame | 5.22, 5.24, 5.27 | 6.26, 6.26, 6.29 | 7.29, 7.27, 7.28 |
| The HTTP client | 5.24, 5.27, 5.29 | 5.24, 5.23, 5.25 | 6.26, 6.29, 6.30 |

The frame saves a round trip to the key holders, and every `fedstore cat` is a cold read.

## Turnaround on 8 CPUs

`taskset -c 0-7 fedstore bench turnaround --size 256MiB --load`. Shaped links deliver small bursts, which
is the case that `SO_RCVLOWAT` was for.

| Removed | Seconds | CPU-s | Lookup p99, ms |
|---|---|---|---|
| Nothing | 8.29, 7.85, 7.89 | 21, 20, 21 | 4, 4, 6 |
| Raw calls | 8.11, 8.03, 7.93 | 27, 28, 26 | 9, 6, 7 |
| `SO_RCVLOWAT` | 7.85, 7.70, 7.83 | 21, 19, 20 | 6, 4, 5 |
| The HTTP client | 8.04, 7.77, 8.15 | 20, 20, 21 | 4, 5, 4 |
| All three | 7.79, 7.94, 7.91 | 27, 26, 27 | 7, 5, 8 |

I expected to delete the raw calls, so I repeated their comparison, also with GOMAXPROCS fixed at the
number of CPUs. Lookup p99 in ms:

| Case | With raw calls | Without |
|---|---|---|
| This turnaround | 4.2, 4.3, 3.6, 2.7 | 3.6, 13.6, 6.3, 5.5 |
| The same, GOMAXPROCS fixed | 3.5, 8.7, 4.5, 3.1 | 7.9, 10.4, 7.2, 5.5 |
| `bench index` load on 32 CPUs, GOMAXPROCS fixed | 1.9, 2.2, 1.4, 1.6 | 2.2, 1.4, 1.4, 1.4 |

They gain nothing while CPUs are idle. Where CPUs are scarce, they lowered the p99 in 10 of 11 pairs.

## Peak rates and small reads on unshaped links

Seconds for 1000 MiB with the agent or the client on 4 CPUs; three files in each of three federations.
The reads of 3 s are from the VM's first federation.

| Removed | `protect` | Fetch from the origin | Fetch from fragments |
|---|---|---|---|
| Nothing | 0.73 (0.69 to 0.87) | 0.56 (0.51 to 3.18) | 0.77 (0.68 to 3.33) |
| Raw calls | 0.75 (0.70 to 0.94) | 0.58 (0.55 to 0.63) | 0.77 (0.73 to 0.81) |
| `SO_RCVLOWAT` | 0.74 (0.71 to 0.88) | 0.56 (0.55 to 0.60) | 0.74 (0.69 to 0.88) |
| The HTTP client | 0.79 (0.70 to 0.87) | 0.57 (0.55 to 0.59) | 0.75 (0.73 to 0.86) |
| All three | 0.85 (0.72 to 1.00) | 0.56 (0.51 to 0.65) | 0.73 (0.68 to 0.78) |

In that series, a warm 4 KiB read from the origin took 4.7 to 4.8 ms with everything, 4.8 to 5.3 without
raw calls, 4.7 to 5.8 without `SO_RCVLOWAT` and 4.4 to 5.5 with `net/http`. The mark is never set for such a
read, so that was drift between federations. A second series therefore kept all four federations running
and alternated single operations, four times over: 12 medians of 101 reads, and 20 files. That many writes
stalled in every variant, probably on the one disk, so `protect` is split at 1.5 s.

| Removed | 4 KiB, origin, ms | 4 KiB, fragments, ms | `protect`: count and seconds | Stalled |
|---|---|---|---|---|
| Nothing | 6.13 (4.80 to 6.89) | 9.89 (8.45 to 11.59) | 10: 0.87 (0.67 to 1.00) | 10: 2.83 (1.90 to 3.68) |
| Raw calls | 6.19 (4.73 to 7.00) | 10.15 (8.76 to 12.23) | 9: 0.86 (0.70 to 1.04) | 11: 2.89 (2.58 to 3.36) |
| `SO_RCVLOWAT` | 6.05 (5.22 to 7.05) | 10.04 (8.96 to 10.89) | 12: 0.80 (0.64 to 0.97) | 8: 2.93 (2.64 to 3.82) |
| The HTTP client | 6.21 (5.05 to 7.74) | 9.86 (8.33 to 11.15) | 10: 0.83 (0.71 to 1.17) | 10: 2.91 (1.68 to 3.16) |

## Both removals together

`AGENT_CORES=0-3 bench/protect.sh BINARY unshaped`, alternating. In the first pair the VM was short of CPU
time, and one run exceeded the 25 s that it was given.

| Commit | MB/s | Agent's CPU-s per GB |
|---|---|---|
| 9f72654, before | Timed out, 1194, 1204, 1333, 1311, 1283 | 2.6 to 2.9 |
| 19f259d, after | 978, 1177, 1149, 1220, 1255, 1090 | 3.4, then 2.7 to 3.1 |

The median of the five complete pairs falls by 8%, and below the target of 1250 MB/s. The verdict on the
HTTP client is therefore close. The likely cause is the copy named below. `uploadConnection.ReadFrom` could
avoid it by calling the body's `WriteTo`; that was not tried. It matters only above 9 Gbit/s.
On other VMs, 35c7da3's manual had 1141 to 1451 MB/s for this file, and 1470 to 1599 for one of 4000 MiB.

## What `net/http` needed

- One `http.Transport` for each target, because agents share their gateway's address.
- It reads a request body on its own goroutine, possibly after `RoundTrip` returns. That was the reason
  for a client of our own, but a group stream already locks its buffers against `closeStream`.
- It hides a body's `WriteTo`, so an upload is copied once more. A `ReadFrom` on the connection keeps
  the writes at 256 KiB. The figures above include both.
- It closes a connection whose response was not read to `io.EOF`, so `Close` still reads the end.

## The race detector

Race builds used ordinary system calls, because package `syscall` tells the detector that a write
precedes its read. Without that, `TestRawWriteHappensBeforeItsRead` reports a race on a variable that only
a socket orders. An atomic counter now gives that order in every build. Its cost was not measured.
