# Keeping repair within the links' budgets

**Problem.** Repair must fill each link's budget without exceeding it, and leave lookups alone. The
current figures are in `docs/performance/repair.md`.

## The budget

At 10 Mbit/s a link ran at 98% to 119% of its budget, and at 123% to 135% for 5 s. I expected the log.
Counting envelopes by lane showed two causes: the log took 180 KB/s of the leader's 1,250, and
linearizable reads took 80 KB/s of every voter, because each regeneration asks five key holders.

| Change | Times the budgets' time | Busiest link; worst 5 s | Lookup p99, before and during (ms) |
|---|---|---|---|
| None (`62e583c`) | 1.29, 1.24, 1.19 | 98%, 105%, 119%; 123%, 130%, 135% | 4.89 to 61.38, 1.84 to 2.69, 1.93 to 5.76 |
| Raft traffic and framing charged; outcomes batched for up to 1 s (`72c6acf`) | 1.26, 1.32, 1.25 | 97%, 94%, 99%; 110%, 110%, 111% | 2.00 to 28.66, 1.75 to 2.67, 1.78 to 2.88 |
| Also one call to the key holders per 400 ms (`03ac8a8`, removed in `1637514`) | 1.35, 1.27, 1.30 | 95%, 94%, 89%; 106%, 108%, 108% | 1.88 to 4.76, 1.80 to 4.60, 2.27 to 27.60 |

The first two rows alternated on a dedicated VM. The three runs with a p99 above 27 ms were those whose
VM waited longest for its host. Nothing was changed for lookups, so their improvement is not established.
Batching the seeds saved 4% of the bytes, but its delay left the links idle.

## Peaks on downlinks

Peaks of up to 120% remained. A time series of each link showed where: with two sites lost, all uplinks
were flat at 97% to 102%, while single downlinks ran at 120% to 154% in the last 3 s. Requests that held
receive budget had queued at the senders, and those queues drained into the few stores that were left.

A queueing model of 13 sites compared the remedies. It has no consensus traffic and no start-up, and
gives the mean of 30 runs with the originals intact.

| Policy | Times the budgets' time | Worst 5 s |
|---|--:|--:|
| No bound, senders in random order | 1.18 | 104% |
| No bound, longest queue first | 1.11 | 105% |
| A window of 400 ms, idle senders and then long queues first, 200 ms of credit at the sender | 1.09 | 104% |
| A cap for each sender, and a second bucket charged on arrival | 1.09 | 102% |

I had expected a window of four requests to leave links idle. It did not, and the order mattered more.
The second bucket was not built: the window alone bounds the burst. On real processes a window of 300 ms
by itself took the peak from 120% to 105% for two sites, and from 111% to 108% for one. With the changes
below a run reached 111%, because supplied groups add to the window, so it is now 200 ms.

By itself it also made things worse: 6.23 bytes per lost byte in place of 5.27, since half as many double
losses shared a read. My explanation is that the two sites are declared lost one after the other, and a
decode that has started is not stopped when a shared one supersedes it. With refusals reported at once,
and decodes started only 2 s before their turn, it was 5.00.

## Time

Bytes counted by port in the proxy, for 131 MB of groups:

| | Between cores | Other overhead | Nodes' CPU-s | Bytes per lost byte |
|---|--:|--:|--:|--:|
| One call to the key holders for each stripe | 10.6 to 11.7 MB | 4.5 to 4.9 MB | 72 to 87 | 0.99 |
| Prepared in batches | 3.7 to 4.4 MB | 3.7 to 4.2 MB | 52 to 61 | 0.93 to 0.94 |

Batching had failed before because requests held their budget while they waited for the batch. Now the
store announces its tasks first. The same request finds changed originals without a seed: with two sites
lost, connections to gateways fell from 1,695 to 132, since each refusal had closed one.

| Tried, mostly one run each | Result |
|---|---|
| Seed batches at doubling intervals | 1.36 to 1.40: an owner idled for 1.5 s when its first requests came late. A batch now waits only while more seeds than its size are unused |
| Outcomes every 2 s, to spare the leader's uplink | 1.32: the scheduler saw stale loads, and gave downlinks 7.6 to 9.8 s of work |
| A scheduling window of 10 s with that | 1.25 and 1.31, against 1.23 and 1.28 with 5 s and 1 s. Not kept |
| 250 ms of credit at the sender | Uplinks reached 108%. It is 200 ms |

What remains is skew. An owner loses 77 stripes with a deviation of about 5, and the leader's uplink
also carries 1.4 MB of log, or 1.1 s. When the leader is the busiest owner, its link is at 100% for the
whole repair. By calculation 0.4 MB of the log are digests of acknowledgements, which could be shorter.

With 16 MiB stripes, 74 groups go to 13 sites. A site that gets seven needs 1.23 times the bound. In a
model, the least loaded of three legal targets gives that in 37% of runs, and in 8% if ties go to the site
that is legal for the fewest remaining stripes. Real runs with that rule still had it in two of six. An
optimal assignment would need the whole list of stripes, which the scheduler never holds.

## Lookups

I had blamed the host. Lookups over 3.5 ms, counted for each 250 ms on a dedicated VM, showed that it
only adds to the problem: about half of them fell into the first 750 ms of a repair, in runs
with almost no steal time. The 99th percentile of a 10 s repair allows 100 ms of delay in all. The rise
to 28 ms did not recur, so its cause is still unproven; the old version's worst runs were again those
whose VM waited longest.

Three cores pinned to CPUs of their own still went from 1.8 to 4.9 ms. An execution trace of a core had
no lock wait in the lookup handler. In another, of 9 s, goroutines that ran for over 1.5 ms without a
pause were the consensus queues' consumers, which apply the log, for 120 ms, and garbage collection for
14 ms. `internal/parallelism` gives a lightly loaded core one processor, so lookups wait behind them.

| Dedicated VM, one site lost | Times the budgets' time | Worst 5 s | Lookup p99, times that before |
|---|---|---|---|
| Before these changes (`602879c`), alternating with the next two rows | 1.33, 1.38, 1.33; 1.25, 1.32, 1.36 | 109% to 114% | 2.4, 3.1, 2.9; 2.5, 2.5, 5.1 |
| Window, preparation, files created at the first row (`208d188`) | 1.31, 1.22, 1.24 | 105% to 106% | 3.5, 3.4, 4.1 |
| Also scans that start in batches of 32, and jittered outcomes (`757a761`) | 1.30, 1.20, 1.21 | 105% to 108% | 2.4, 3.6, 3.8 |
| Also at least four processors for cores and stores, one run | 1.23 | 112% | 1.6 |

So less work did not help: it moved the slow lookups into the first 750 ms, where about three quarters then were.
Only more processors did, and those cost CPU time under ordinary load ([index-cpu](index-cpu.md)). The
112% was the first site's uplink, which ran at 105% throughout. I did not find the uncharged traffic.

## Two sites

| Dedicated VM, alternating | Times the budgets' time | Bytes per lost byte | Worst 5 s | Lookup p99, times that before |
|---|---|---|---|---|
| `602879c` | 1.11, 1.12, 1.15 | 5.10, 5.09, 5.28 | 116%, 135%, 122% | 3.5, 4.1, 5.6 |
| With `757a761` | 1.15, 1.21, 1.39 | 5.01, 5.00, 5.05 | 108%, 104%, 104% | 1.9, 1.9, 2.0 |

The old version's VM waited far longer for its host, so the gain in lookups is not established. The time
is a regression. My explanation, not measured: a refused regeneration costs k times what the scheduler
counts. With small first batches the double losses fill the windows before the single ones are reserved,
and the first site with room then takes too many of those. Two runs without small batches took 1.17 and
1.20. The remedy at the root is to count a refused regeneration as a decode.

## Lost disks

The earlier 83% for the leader's uplink did not repeat on a quieter machine. `602879c` gave 115%, or 84%
over 5 s, and a lookup p99 of 35 times that before. Small first batches raise that to 147% to 180%, or 112%
to 139% over 5 s; one run without them gave 129% and 82%. The digests of 12,600 local repairs alone are
5.2 MB by calculation, and nothing paced them. The benchmark starts counting after the last of 14 wipes,
so a run with slow wipes sees only a part: one counted 1.3 MiB.

## Four processors, paced local repairs, and no small batches

`757a761` added the small first batches and `e75fce6` removed them: they did not help lookups. `63174f0`
gives a core four processors for 5 s after it applies a repair command, so ordinary load still uses one.
It also delays the next pass after a batch of local reservations by their replication time at the
leader's budget. The three changes were measured only together.

| Dedicated VM, alternating | Times the budgets' time | Bytes per lost byte | Worst 5 s | Lookup p99, times that before |
|---|---|---|---|---|
| One site, `602879c` | 1.31, 1.32, 1.25 | 1.00, 1.00, 0.99 | 110%, 113%, 110% | 2.68, 2.70, 2.73 |
| One site, `63174f0` | 1.27, 1.22, 1.23 | 0.94 | 107%, 108%, 107% | 1.89, 1.84, 2.01 |
| Two sites, `602879c` | 1.13, 1.10, 1.19 | 5.27, 5.07, 4.98 | 117%, 113%, 131% | 5.43, 3.67, 5.06 |
| Two sites, `63174f0` | 1.11, 1.29, 1.33 | 5.16, 5.03, 4.90 | 106%, 114%, 110% | 1.25, 1.25, 1.26 |

One more run with one site lost, on 30 shared cores, gave 1.25, 107% and 1.70. With two sites the old
version's VM again waited longer for its host: 50, 143 and 28 s against 14, 16 and 30 s. The third pair
waited equally long and still shows the gain in lookups.

Removing the small batches did not restore the time for two sites, so they were not the whole cause, as
I had supposed from two runs. A refused regeneration is still not counted as a decode. The peak of 114%
was on a downlink; I did not investigate it.

| Shared VM: 12 cores before, 26 now | Lookup p99, times that before: with `757a761` | `63174f0` |
|---|---|---|
| Originals deleted | 4.2, 6.0, 8.7 | 1.07, 1.09, 1.73 |
| Originals changed | 4.3, 5.6, 8.3 | 1.20, 1.37, 1.24 |
| Lost disks | 29, 30, 32 | 1.32, 3.03, 2.35 |

The additional cores account for an unknown part of that gain. Two of the disk runs also had a p99 of
3.8 ms before the loss; against the other run's 1.74 ms, the ratios are 2.9, 3.0 and 5.1. With lost disks
the busiest link fell from 147% to 180% of its budget to 54% to 60%, and its worst 5 s to 66% to 70%.
The cost is time: 8.4 to 11.9 s instead of 3.8 to 4.1 s.

## Superseded decodes

`TestRepairTraffic/two-sites-changed` failed once in the full suite, with 3.29 bytes per lost byte against
its limit of 3.1. Refusals now arrive at once, so the decodes of the first lost site start before the second is
declared lost. A shared decode then superseded them, but they ran to their end. `d670988` makes such a decode
poll its reservation every 250 ms. The test is unchanged. With a temporary delay of 700 ms between the two
declarations, two runs each:

| | Bytes per lost byte | Times the budgets' time |
|---|---|---|
| Before | 3.42, 3.41 | 1.52, 1.55 |
| After | 2.74, 2.76 | 1.41, 1.33 |

I hoped that this also explained the slower double loss at 14 sites. It does not: three runs of `d670988` on a
dedicated VM, with no alternation, took 1.32, 1.27 and 1.29 times the bound, with downlink peaks of 112% to 115%.
The docs' other rows are from `63174f0`. Not tried: counting a refused regeneration as a decode in the
scheduler's loads, and admitting supplied groups through the receive window.

## Why decoding exceeds k

A decode requests exactly k slices for each lost one. All traffic exceeded that by 22.7 KB a stripe at
1 MiB and by 93 KB at 16 MiB: 18 KB and 0.45%. TLS records account for 0.13%; the rest is requests,
handshakes, the log and heartbeats, which I did not separate. k is this code's floor for data bytes, so
no transport can reach it. Per byte lost from the disks, which includes local parity, it is 7.2.

## Pacing that stopped every repair

The wait after a batch of local reservations stopped the whole scheduler. A small budget at the leader
could therefore hold back stripes with no margin left, for minutes by calculation. Only the local scan waits now.

| `--lose disk`, dedicated VM, alternating | Time, s | Busiest link | Worst 5 s | Lookup p99 during, ms |
|---|---|---|---|---|
| `34cd535`, the whole scheduler waits; six runs | 11.2 to 15.7 | 42% to 64% | 51% to 87% | 4.2 to 5.9 |
| `e6a6016`, only the local scan waits | 2.4, 2.4, 2.7 | 123%, 114%, 156% | 60%, 56%, 85% | 7.6, 6.7, 7.4 |
| `905e712`, which also counts outcomes and keeps the wait when scans restart | 14.6, 20.7, 15.4 | 39%, 36%, 43% | 67%, 89%, 86% | 4.7, 4.2, 7.8 |

I had expected `e6a6016` to change no figure. But the old wait began after the batch was applied and survived a
restart of the scans, which each of the 14 wipes causes. The two corrections were measured only together.
I kept the slower version, because the budget is a promise. It uses less than half of it on average; I did not find out why.
With real 1 GiB stripes, a repair's log entries should be negligible beside its disk time.
