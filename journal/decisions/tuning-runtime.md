# Four optimizations, each measured alone

**Problem.** Four mechanisms were added mostly to meet targets for CPU time, which are withdrawn. Each
stays only if it gains 10% in turnaround, lookup p99, a peak rate or the latency of a small read.

| Mechanism | Verdict | Deciding figure |
|---|---|---|
| The `GOMAXPROCS` controller | Removed in 58ac77d | Lookup p99 on 32 vCPUs is 2.1 ms with it and 1.4 without |
| Delayed small appends | Kept | Lookup p99 at 14 sites is 1.4 ms with them and 2.3 without |
| `vmsplice` | Kept | `cat` into a pipe is 11% to 40% faster than with a larger pipe alone |
| Hand-built zstd frames | Kept | The turnaround of CSV is 13% shorter with one processor; there is no gain with two or more |

**Method.** Each variant is 58d7114 with one mechanism disabled. The variants of a row alternated on one
otherwise idle VM with 8 AMD EPYC vCPUs, on a new simulation for each run. VMs differ in speed, so figures
compare only within a row. The rows for 32 vCPUs are 13ce779, with 300,000 entries for the load
and half the data for "mixed". All runs are listed, in order. No request failed.

"Load" is `fedstore bench index --warm-up 5s` with 5,000 changes/s, and 1,430 lookups/s for each site unless
stated. "Mixed" is `fedstore bench turnaround --shape mixed --size 512MiB --file-count 20000 --load`, and
"job" is `--shape job --load` at 50 ms. "Peak" is `bench index --case peak` on five unshaped sites.
**14 sites with their links and the full load saturate 8 vCPUs.** Any saving of CPU time then appears as latency,
which it would not on a site's own machine.

## The `GOMAXPROCS` controller

It kept a lightly loaded core or store at one processor ([index-cpu](index-cpu.md)), and needed an exception
for repairs ([repair-budget](repair-budget.md)).

| Case | With | Without |
|---|---|---|
| Load, 3 sites: lookup p99, ms | 5.1, 4.3, 2.8, 2.1, 2.6 | 5.0, 6.8, 3.7, 1.7, 2.1 |
| 5 sites | 1.7, 3.8, 1.9, 1.7, 3.3 | 3.9, 2.7, 1.6, 1.8, 1.9 |
| 5 sites, another VM | 3.0, 1.9, 1.8, 1.7, 1.6, 2.0, 1.8 | 2.1, 1.4, 1.5, 1.4, 1.6, 1.8, 2.0 |
| 7 sites | 2.5, 2.9, 2.7, 2.8 | 1.4, 1.5, 3.6, 2.1 |
| 14 sites, 5,000 lookups/s | 4.2, 2.6, 2.5, 1.9, 3.2, 2.2, 2.3, 2.9, 2.4 | 5.1, 1.8, 2.5, 2.9, 3.9, 2.4, 1.8, 2.0, 2.4 |
| 14 sites | 80, 9.0, 8.0, 3.7, 6.1, 3.9 | 6.8, 4.2, 5.2, 4.1, 5.8, 45 |
| The same, CPUs of all cores | 2.6, 2.4, 2.3, 2.4, 2.6, 2.4 | 2.9, 2.8, 2.7, 2.8, 2.7, 2.9 |
| `bench repair --stripes 700`: lookup p99 during it, ms | 56, 45, 34, 36 | 31, 57, 43, 37 |
| Peak: thousand lookups/s | 139, 141, 236, 143, 144 | 132, 173, 153, 154, 132 |
| Peak: thousand changes/s | 105, 102, 124, 104, 104 | 109, 122, 107, 109, 112 |
| 4 KiB from the origin, Go client, ms | 8.0, 8.1, 7.7, 10.1, 9.5, 9.0, 7.2 | 8.6, 7.3, 6.9, 9.8, 10.9, 7.4, 7.7 |
| 4 KiB from fragments | 10.4, 10.7, 10.2, 12.3, 13.3, 12.7, 9.8 | 11.4, 10.9, 10.1, 13.0, 13.6, 10.2, 10.8 |
| Job, s: median and range of 11 | 2.09 (1.80 to 2.52) | 2.14 (1.78 to 2.68) |
| Mixed, s, on three VMs | 22.9, 22.7, 22.3; 22.7, 22.3, 23.3; 24.1, 23.4, 22.6 | 24.2, 23.6, 23.7; 22.7, 22.3, 22.4; 23.2, 23.4, 22.5 |
| Its lookup p99, ms | 90, 156, 36; 30, 25, 23; 137, 46, 40 | 285, 302, 143; 244, 135, 196; 2,010, 80, 169 |
| `--shape small --file-count 100000 --load`, s, on two VMs | 38.4, 37.8, 39.4; 41.8, 38.8, 39.1 | 39.7, 38.2, 38.4; 41.2, 47.0, 39.3 |
| Its lookup p99, ms | 896, 27, 425; 5,370, 368, 131 | 641, 110, 78; 454, 8,720, 2,880 |
| **32 vCPUs**, load, 14 sites: lookup p99, ms | 4.4, 2.0, 2.1 | 1.4, 1.3, 1.4 |
| The same, CPUs of all cores | 3.2, 2.4, 2.2 | 2.7, 2.5, 2.7 |
| **32 vCPUs**, mixed, s | 11.8, 11.7, 11.7 | 12.0, 11.3, 11.5 |
| Its lookup p99, ms | 6.0, 7.8, 4.3 | 5.1, 5.1, 4.6 |

**Removed in 58ac77d.** It saves 10% to 25% of the cores' CPU time. Its one consistent gain in latency is the lookup
p99 during the mixed turnaround on 8 saturated vCPUs, a factor of 3 to 8, and the target of 5 ms is missed there
either way. On 32 vCPUs that gain is gone, and under the load alone the controller raises p99 by half.
Repairs, peak rates and small reads were not measured on 32 vCPUs, and nothing was on more.

## Delayed small appends

Small index commands of several sites share one append per 200 ms ([consensus-load](consensus-load.md)).
I expected the controller's single processor to be what made appends delay lookups, so the rows marked †
have no controller on either side, as the code now ships.

| Case | With | Without |
|---|---|---|
| Load, 3 sites†: lookup p99, ms | 5.0, 6.8, 3.7, 1.7, 2.1 | 4.9, 4.0, 1.7, 1.8, 1.9 |
| 5 sites | 1.7, 3.8, 1.9, 1.7, 3.3 | 2.8, 3.0, 2.4, 2.3, 3.3 |
| 5 sites† | 2.1, 1.4, 1.5, 1.4, 1.6, 1.8, 2.0 | 1.8, 1.5, 1.5, 1.5, 1.5, 1.6, 1.5 |
| 7 sites† | 1.4, 1.5, 3.6, 2.1 | 2.1, 3.2, 3.2, 2.9 |
| 14 sites, 5,000 lookups/s | 4.2, 2.6, 2.5, 1.9 | 4.7, 3.8, 2.8, 4.2 |
| The same† | 3.9, 2.4, 1.8, 2.0, 2.4 | 6.1, 4.7, 8.9, 6.0, 4.1 |
| The same†, change p99, ms | 260, 261, 255, 261, 260 | 97, 88, 106, 99, 85 |
| The same†, CPUs of all cores | 2.1, 2.0, 1.9, 1.9, 2.0 | 3.2, 3.1, 3.1, 3.2, 3.0 |
| 14 sites: lookup p99, ms | 80, 9.0, 8.0 | 167, 104, 8.0 |
| The same† | 4.1, 5.8, 45 | 11, 15, 156 |
| Peak: thousand lookups/s | 139, 141, 236, 143, 144 | 140, 136, 152, 152, 141 |
| Peak: thousand changes/s | 105, 102, 124, 104, 104 | 102, 103, 107, 108, 109 |
| 4 KiB from the origin, Go client, ms | 6.9, 7.6, 8.2 | 6.5, 7.7, 7.7 |
| Job, s: median and range of 11 | 2.09 (1.80 to 2.52) | 2.23 (1.93 to 2.53) |
| Mixed, s | 22.9, 22.7, 22.3 | 27.0, 26.0, 26.0 |
| Mixed†, s, on two VMs | 22.7, 22.3, 22.4; 23.2, 23.4, 22.5 | 22.4, 23.0, 23.3; 25.4, 26.4, 24.5 |
| **32 vCPUs**†, load, 14 sites: lookup p99, ms | 1.4, 1.3, 1.4 | 2.8, 2.3, 1.4 |
| The same, change p99, ms | 265, 258, 259 | 98, 92, 93 |
| The same, CPUs of all cores | 2.7, 2.5, 2.7 | 3.7, 3.6, 3.6 |
| **32 vCPUs**†, mixed, s | 12.0, 11.3, 11.5 | 11.9, 11.6, 11.5 |
| Its lookup p99, ms | 5.1, 5.1, 4.6 | 4.1, 4.8, 6.0 |

**Kept.** With 7 and 14 sites the median lookup p99 is 40% to 65% lower, also without the controller and on
32 vCPUs. That is about 1 ms on an unsaturated machine, and it costs a change 165 ms at p99. With 3 and 5 sites
there is no gain once the controller is gone. All replicas shared one disk and one kernel, so the gain may not exist
on separate machines; that was not measured.

Index envelopes for distant voters and learners also wait, for up to 100 ms (`deferralTicks`). Sending those at once too,
at 14 sites and 5,000 lookups/s, gave a lookup p99 of 7.6, 2.8, 3.8 and 4.6 ms, and took 3.2 CPUs instead of 2.6.
That delay was not measured alone.

## `vmsplice`

`cat` enlarges its output pipe to 1 MiB and splices pages into it ([ordered-reads](ordered-reads.md)). The larger
pipe is one call, so it is the alternative to beat. GB/s on unshaped links:

| Reader of the pipe | `vmsplice` | `write`, 1 MiB pipe | `write`, default pipe |
|---|---|---|---|
| `dd bs=1M`, 1 GiB from the origin | 1.17, 1.10, 1.05, 1.14, 1.16 | 0.87, 0.95, 0.95, 1.02, 1.02 | 0.87, 0.64, 0.97, 0.82, 0.96 |
| `wc -c` | 1.02, 1.06, 1.10, 1.12, 1.17 | 0.92, 0.86, 0.99, 1.03, 1.06 | 0.89, 0.77, 0.93, 0.84, 0.93 |
| `cmp` | 0.79, 0.75, 0.74, 0.79, 0.84 | 0.54, 0.54, 0.62, 0.56, 0.61 | 0.49, 0.46, 0.56, 0.56, 0.56 |
| `BenchmarkInterfaces`, 512 MiB from the origin | 0.95, 0.97, 1.11, 0.94, 1.03 | 1.00, 0.94, 0.94, 0.95, 0.93 | 0.48, 0.61, 0.63, 0.53, 0.77 |
| The same from fragments | 0.62, 0.62, 0.67, 0.60, 0.58 | 0.62, 0.61, 0.59, 0.57, 0.61 | 0.39, 0.50, 0.42, 0.37, 0.44 |

**Kept.** The benchmark alone would have removed it: there the larger pipe gives the whole gain. With real
readers, on another VM with a newer kernel (7.3 against 6.18), splicing adds 20%, 11% and 40% to the medians. I did
not separate the reader from the kernel. A link below 4 Gbit/s would hide the difference.

## Hand-built zstd frames

Once the search for matches has used half of the agent's processors, further segments are only Huffman coded
([origin-compression](origin-compression.md)). The alternatives are to search always, or to send those segments
raw. `bench turnaround --shape csv`, seconds of the fetch, with 1 GiB; the rows that set `GOMAXPROCS` do so for
every process, and have 512 MiB.

| Case | Huffman | Always zstd | Raw |
|---|---|---|---|
| 1 Gbit/s | 3.34, 3.52, 2.52 | 3.43, 3.23, 3.38 | 3.68, 3.33, 3.28 |
| With `--load` | 5.54, 5.06, 4.58, 4.93 | 4.90, 5.24, 5.01, 4.92 | 5.15, 4.48, 4.58, 4.68 |
| Unshaped | 2.99, 1.82, 1.95, 2.76, 2.33, 2.19 | 2.26, 2.51, 2.46, 2.09, 2.19, 2.33 | 2.10, 1.91, 1.95, 2.30, 1.71, 1.90 |
| 1 Gbit/s, `GOMAXPROCS=4` | 1.83, 1.74, 1.85 | 1.46, 1.42, 1.60 | 2.06, 2.25, 2.17 |
| `GOMAXPROCS=2` | 2.30, 2.28, 2.26 | 2.28, 2.09, 2.32 | 3.05, 3.03, 3.33 |
| `GOMAXPROCS=1` | 2.81, 2.73, 2.76 | 4.71, 4.81, 4.66 | 4.34, 4.03, 4.12 |
| The same, whole turnaround | 13.0, 12.8, 13.3 | 14.8, 14.9, 15.3 | 14.4, 14.1, 14.7 |

**Kept, for agents with less than two processors for each Gbit/s of their link.** With one, the fetch is 41% shorter
and the turnaround 13%; always searching would be slower than the link without compression, which takes 4.3 s.
By that ratio, 8 processors behind 10 Gbit/s are the same case, but one VM could not show it.

The case for which it was added, 8 vCPUs with the load, shows no gain. With four processors it costs 25% of the
fetch, because the budget ends the search while the link is still the limit. Choosing the codec by what limits
the transfer would avoid that, and was not built.

## The pacing of garbage collections, and the lookup p99

The lookup p99 during the main job on 100,000 small files at 40 ms had been 43 and 48 ms, against 20 ms on 6960906. **I suspected the pacing, wrongly.**
These runs alternated on 32 idle vCPUs. The last row is from later runs on two other VMs, one of them with profiling.

| Nodes | Lookup p99, ms | Lookups repeated with gRPC after the loss of two sites | Turnaround ratio |
|---|---|---|---|
| 6960906 | 12.7, 42.9 | 0, 4,032 | 5.88, 4.75 |
| f5334cdc | 17.7, 42.1 | 2,236, 3,740 | 4.42, 4.14 |
| With `GOGC=100` | 13.1, 42.4 | 2,252, 1,905 | 3.76, 3.99 |
| [Learners replace a killed source](../bugs/stale-replicas/learner_waits_for_killed_source.md) | 12.8, 7.3, 10.1, 9.6 | 0, 0, 0, not counted | 4.83, 3.72, 4.27, 4.28 |

The p99 had two modes in every build, since about 1% of the lookups took a round trip. These few runs show no gain from the pacing either; it stays for the memory of large heaps.

The remaining lookups over 5 ms are mostly in `protect` and the restore, in which the 56 nodes, the links and the generator compete for the processors: the generator
itself sends its lookups 4 to 8 ms late at p99. In the phases with little other work the p99 is 2 to 4 ms.

The profiles show no large local term. In `protect`, capsules are 38% of the agent's time, and applying the commits 56% of the 14 cores'. In the restore,
the kernel's creation of files is 55% of the client's ([many-small-fetches](many-small-fetches.md)).
