# Admission of fetches at a site

**Problem.** With 144 simultaneous fetches at each of 14 sites, the sites sent 2.08 times the needed bytes, and a `cat` of 4 KiB took up to 31 s.

**Method.** Ten sites on one machine, with packet-level links of 200 Mbit/s, 40 ms and 0.02% loss. Each site ran 48 processes, which fetched 40 files each, 2 to 19 MB,
from the nine other sites. Every byte was compared. A build with counters gave the accounting. Load averages were 120 to 760 on 32 cores, so
bytes and connections are more reliable than seconds. Each figure is one run. Sent bytes are IP bytes, of which headers and acknowledgements alone give 1.056.

## Where the bytes went

| Multiples of the content | `fetch` | `--source origin` | `--source durable` |
|---|--:|--:|--:|
| Sent between sites | 1.44 | 1.14 | 1.13, although the reader's own site holds 0.1 |
| At the readers' sockets | 1.35 | 1.05 | 1.13 |
| Of these, never read: handshakes, and the rest of aborted requests and of lost hedges | 0.24 | 0.05 | 0.09 |
| Read and discarded: incomplete blocks, hedges and gaps | 0.12 | 0.00 | 0.04 |
| Listings and keys | 0.004 | 0.003 | 0.006 |
| Connections that a job opened | 47 | 22 | 41 |

A third of the jobs took their full link for a slow origin, moved the ends of their requests to fragments, and lost about 1 MB with each aborted request. None ran a link probe.
A client needs 0.2 s of CPU time for 6 MB, of which 20 ms are the start of the process. A fifth of a restore's is handshakes, and nothing else stands out.

## Design

The core admits downloads into a window of bytes: 1.6 s of the measured rate, in which each counts with its size, up to 4 MB. A fixed count would slow many small jobs
on a fast link, and the rules of [uploads](upload-admission.md) at the time ran three jobs of under a second at once. The queues are separate, since a reader cannot be given a fixed rate:
the senders' links are shared with other sites. A stream holds the slot, so a killed process frees it at once.

| Case | Rule |
|---|---|
| A short job behind long ones | It runs while fewer than three admitted ones have at most four times its size. Jobs of one size run in order, and end no later than if they shared the link |
| Paused or stalled jobs | They do not count after 2 s. One that waits to retry a source releases its slot |
| Slow sources or disks | A job below a quarter of the mean rate does not count. If all are slow, one more starts after 10 ms times the square of their number, and at least 1 s |
| A job behind long ones of its size | It [starts anyway](../bugs/overload/fetch_waits_behind_long_fetches.md) once the queue has not advanced for 30 s |
| Machines slower than the link | Jobs on the [machine with the fewest](../bugs/overload/fetches_crowd_on_few_machines.md) admitted ones come first |
| Many jobs from one slow origin | They [add fragments](../bugs/fetch/simultaneous_fetches_stay_on_slow_origin.md), and [leave an idle link](../bugs/overload/fetch_waits_on_idle_link_behind_slow_origin.md) to jobs from other sites |
| Uplinks | Jobs from a site that no admitted job reads come first |
| The gateway | Its reads count, but do not wait: S3 clients time out |

A lease of a few seconds for every job was rejected unmeasured. It needs none of these rules, but admits all of 144 long jobs within a minute.

## Each change's own gain

With 240 MB at each site, for which the link needs 10.2 s:

| Change | Fetch: s, sent, connections, slowest `cat` | Restore |
|---|---|---|
| Before | 22.2, 1.44, 3,238, 8.8 s | 16.7, 1.13, 1,923, 11.6 s |
| Admission; jobs divide the rate, and an origin is slow only against the others | 14.1, 1.075, 940, 2.4 s | 15.0, 1.02, 991, 1.6 s |
| A shared link hedges a store only after 1 s (4de4d576, with the previous row) | | 12.3, 1.01, 841, 1.1 s |

With 200 MB and 8.5 s, and the transport's [changes for small jobs](sessions-of-small-jobs.md) beneath:

| Declared | Variant | Fetch: s, sent | Restore |
|---|---|---|---|
| 200 Mbit/s | | 10.6, 1.08 | 10.0, 0.99 |
| | Sources start at 1.5 times their share, to fill the gaps between jobs: no gain | 10.4, 1.08 | 11.0, 0.99 |
| 2,000 Mbit/s | 13a742dd | 13.2, 12.5; 1.28, 1.29 | 11.5, 1.02 |
| | Sources start at their part of 1.5 times the measured rate | 11.8, 1.20 | 10.8, 1.00 |
| | An origin on a shared link is slow only after 2 s (0da1058d) | 10.7, 11.2; 1.11, 1.11 | |
| None | 0da1058d | 10.4, 1.09 | 10.3, 0.99 |

The links then carry about 91% of their rate in a fetch and 86% in a restore, after a first second in which the processes start and list.

## One restore at every site

One stripe of 200 MB for each site ended after 9.6 and 9.9 s, with the median site at 8.9 and 9.0 s: the sites with the most data groups had the busiest uplinks, and their stores were hedged.
Reading whole rows from all ten groups gave 8.9 and 8.8 s, with medians of 8.5 and 8.3 s and no hedge. The same made 48 small restores slightly slower, 12.7 against 12.0 s.

That design (0da1058d, for reads of 32 MiB with the link to themselves) **lost**, and 4e0cd545 removes it. A restore that ran alone took 7.8 to 8.0 s instead of 7.5, since it read less from
its own site's store. With the wider margin for hedges that it needs, a store that slowed to 1 Mbit/s held one restore of 8 s for 63 s. A design that weighs stores by their recent rates could have both.

Hedges on a shared link first had that margin too, four times the age of the stream. It is now one second (ad4c0f59), and the 48 restores still take 10.0 s without a hedge.

## One job

The clients alternated against the same nodes. The first two rows have 200 MB on the links above, and the others the set-up of `bench/source-failures.sh`.

| Seconds | Client of 359f116d | With admission |
|---|---|---|
| Fetch | 8.7, 8.7, 8.7 | 8.7, 8.7, 8.8 |
| Restore | 7.6, 7.6, 7.5 | 7.6, 7.7, 7.5 |
| The origin is suspended | 8.9, 8.7, 9.0, 8.9 | 8.9, 8.9, 8.8, 8.7 |
| The same earlier, with 0da1058d, under load averages of 300 to 600; not explained | 12.4, 9.9, 8.9 | 17.5, 14.2, 9.8 |
| A store slows to 1 Mbit/s | 7.6, 8.5 | 7.9, 8.2; with the margins of a shared link 8.6, 8.5 |

## The rules for one slow origin

They must not undo the gains above. `bench/overload/one_machine.sh` ran with `JOB_COUNT=20 SITE_MB=60 LOOKUP_RATE=200 CHANGE_RATE=50`, on its links of 50 Mbit/s,
under load averages of several hundred. Each figure is one run, at the median site; the seconds are those of the last site.

| Declared | Rules | Fetch: s, sent, peak connections | Restore |
|---|---|---|---|
| 50 Mbit/s | Without | 14.9, 1.12, 898 | 12.4, 0.91, 671 |
| | With | 14.9, 1.12, 862 | 13.5, 0.95, 662 |
| 500 Mbit/s | Without | 15.6, 1.38, 1,069; 16.3, 1.40, 1,083 | 12.5, 1.12, 997; 11.9, 1.04, 996 |
| | With | 15.4, 1.37, 1,040; 15.8, 1.41, 1,073 | 12.6, 1.06, 1,002; 11.9, 1.07, 992 |

## What remains

- Without an answer from a core, a fetch cannot tell a full link from a slow origin, and adds fragments as before.
- A job that waits has already connected to its origin, and repeats those three handshakes after 5 s.
- An agent's own reads, for compactions and repairs, are not in this queue.
