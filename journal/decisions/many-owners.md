# Every owner at once

**Questions for machines, written before they were borrowed.** 2,016 agents and as many clients exceed 32 cores, and one disk holds 70 GB.

1. With 14 machines, one for each site: how long does the main job take with 14, 504 and 2,016 simultaneous owners, before and after the changes below?
2. With 252 machines, enforced links and an MTU of 1,500: where does the time of the main job and of a site's repair go at full size?

[The manual](../../docs/performance/many-owners.md) has the method, the limit and the results against each target.

## Where the time goes on 14 machines

These are the second of the three sets of machines, with 2,016 jobs. Each second of each machine, up to the 90% mark, goes to the first of its
uplink, downlink, CPU and disk that was 85% busy. Otherwise the machine was done, or it waited. The limits are 37 s for the protect and 30 s for each read.

| Commit | Phase | Half, 90%, last, s | Seconds by cause | CPU; disk busy | Sent ÷ needed | `cat` p50, p99, s |
|---|---|---|---|---|--:|---|
| 359f116d | Share | 8.6, 9.1, 9.2 | | | | |
| | Protect | 85, 91, 92 | Uplink 43%, downlink 13%, CPU 9%, waiting 26%, done 8% | 75%; 21% | 1.63 | 7.9, 27 |
| | Fetch | 66, 67, 70 | Uplink 56%, downlink 8%, CPU 25%, waiting 8%, done 3% | 79%; 20% | 1.89 | 7.7, 33 |
| | Restore | 58, 59, 63 | Uplink 63%, downlink 16%, CPU 7%, waiting 10%, done 3% | 73%; 16% | 1.88 | 3.3, 26 |
| | All | **235 s, 2.44 times** | | | | |
| 3ede7ca7 | Share | 6.9, 8.3, 8.9 | | | | |
| | Protect | 47, 49, 51 | Uplink 82%, downlink 4%, CPU 3%, waiting 7%, done 4% | 67%; 27% | 1.21 | 1.3, 4.0 |
| | Fetch | 36, 38, 39 | Uplink 71%, downlink 13%, CPU 4%, waiting 6%, done 6% | 63%; 17% | 1.10 | 0.49, 3.7 |
| | Restore | 36, 38, 39 | Uplink 64%, downlink 17%, CPU 4%, waiting 8%, done 8% | 66%; 20% | 1.06 | 0.48, 2.2 |
| | All | **138 s, 1.43 times** | | | | |

The waiting of 359f116d's protects was probably [for the log of `durability`](core-on-full-links.md), whose connections the full links starved. What the remaining 6 to 8% wait for was not traced.
The tails are under 5 s. With 3ede7ca7, the protect's last machine had the fullest uplink, and the host stole 19 and 26% of the CPU time of the reads' last ones.
In the first set it stole half of one machine, which then took 1.4 to 1.7 times as long as the median one.

## Where the time goes on 224 and 252 machines

**The size is 1 TB, a third of the full size,** with all 2,016 agents and 901,152 files. A machine's 32 GB cannot hold its part of 3 TB as originals, fragments and
fetched copies at once. With an MTU of 1,500, the tunnel takes most of a vCPU at 150 Mbit/s, so the three phases of 3 TB would also have taken most of the machine time that was available. Each line is one run.

| Commit | Phase | Half, 90%, last, s | Limit, s | Seconds by cause | Sent ÷ needed | `cat` p50, p99, s |
|---|---|---|--:|---|--:|---|
| 359f116d, 252 machines | Share | Last 12.9 | | | | |
| | Protect | **Stopped after 333 s, with 7 of 2,016 done** | 272 | Uplinks 12% busy and CPUs 44%; the machines waited for one or two stores of each site | | 0.53, 6.3 |
| c40d5bff, 224 machines | Protect | **Stopped after about 400 s.** 54 of the 126 protects on the cores' machines had failed, with "no core answered" | 302 | Uplinks at about 130 of 150 Mbit/s | | |
| 49b9098a, 224 machines | Share | 8.6, 10.5, 12.2 | | | | |
| | Protect | 505, 529, 554 | 302 | Uplink 46%, downlink 18%, CPU 10%, waiting 19%, done 7% | 1.14 | 0.39, 3.6 |
| | Fetch | 586, 658, 817 | 242 | Uplink 12%, downlink 20%, CPU 35%, waiting 21%, done 12% | 1.48 | 1.1, 9.8 |
| | Restore | 374, 447, 582 | 242 | Uplink 23%, downlink 29%, CPU 24%, waiting 8%, done 15% | 1.11 | 0.32, 1.2 |
| | All | **1,964 s, 2.50 times** | 786 | No disk was saturated | | |

Only this size showed the first two failures: [all reservations chose one store of each site](../bugs/overload/simultaneous_protects_use_one_store_of_each_site.md), and
[the sessions' renewals filled `durability`](../bugs/overload/session_renewals_fill_the_durability_group.md). A lookup's p99 in the median window was 12, 29 and 6 ms in the three phases, and the timeout of 10 s in the worst.
Leaders handed over three times in 33 minutes.

**Why the last ones were last.** One machine was last in both the protect and the restore. It and the fetch's last were 75 to 88% busy, of which the host stole 19 to 33 points.
Two machines were lost during the fetch and a core's machine during the restore, and they lengthen those tails by an unknown part.
In the fetch, a quarter of a site's machines had no admitted job while others had five. [That is fixed](../bugs/overload/fetches_crowd_on_few_machines.md), but not measured at this size.
Reads from an origin also pass through its site's gateway, whose machine had an eighth of the site's link and sent 233 Mbit/s; a real gateway has more.

**A site's repair was stopped after 281 s.** It had rebuilt 25 of 101 GB, at 90 MB/s, with 12 cores and without originals. At eight bytes moved for each byte of data, their links allow about 500 MB/s.
So it ran at **over five times the limit**, where the target is 1.3. Uplinks averaged 30 of 150 Mbit/s. That is near repair's default share of a busy link, a quarter, so the
probes and the index load may have counted as foreground traffic.

That guess was tested later in virtual time: seven sites with links of 80 Mbit/s and round trips of 40 ms, 50 stripes of 8 MiB without originals, and one lost site. One run each:

| Stores at each site | Lost groups | Time | At half of the links, their maximum | Foreground traffic that the cores counted | Mean headroom, of 1 |
|--:|--:|--:|--:|--:|--:|
| 1 | 42 | 17 s | 11.7 s | 0 | 0.94 |
| 12 | 41 | 17 s | 11.5 s | 0 | 0.95 |

So repair does not take other repairs or the probes for foreground traffic, and the number of stores alone does not slow it. The run had no index load, and one link for each site.
On the machines each had its own link, and the core shared one with a store and the index load. Queueing there would delay all of that core's probes, and so keep the whole site at a quarter. That is not measured.

## What each change gained

The totals above combine them. Each entry has its own measurements on one machine, and the designs that lost.

| Change | Its own gain | Entry |
|---|---|---|
| The core paces a backlog of small uploads | 144 protects at one site: 1.53 to 1.07 times the bytes | [Paced uploads](paced-uploads.md) |
| The core admits fetches | With the next row: 1.44 to 1.07 times the bytes, and a third of the connections | [Download admission](download-admission.md) |
| Sessions of small jobs have fewer connections and probes | 1.22 to 1.11 times the bytes | [Sessions](sessions-of-small-jobs.md) |
| Raft uses BBR, lookups stay local, and leaders are placed by the least round trip | Beside 520 TCP flows at each site: lookup p99 from 10 s to under 0.1 s | [The core on full links](core-on-full-links.md) |
| Stripes draw among a site's stores, and renewals skip the site table | The two failures above | The bugs above |

## Wrong guesses

- **Handshakes** were the first suspect for the excess bytes. They were 5%. Congestion, and the ranges and groups that timeouts then sent twice, were the rest.
- **One machine seemed enough to iterate on.** It had one store at each site and a few hundred sessions, and so showed neither failure of the full size.
- **An earlier set of 14 machines** had two with half the speed. With c40d5bff, the median site's protects took 59 s and theirs 120 s, and all failed lookups were theirs.
  Their cores spent a quarter of their time on [waiters for agreement](../bugs/overload/agreement_waiters_slow_a_lagging_core.md). That set was not measured again.

## What stands in the way

| Target | Measurement |
|---|---|
| 1.35 times with 2,016 jobs | The share phase has no link limit, but takes 9 s, or 0.09 of the ratio: 576 commands start on 8 vCPUs, which were 92% busy in an earlier run. The three transfers alone take 1.34 times, and send 1.13 times the needed bytes |
| 1.15 times the bytes | Protects send 1.21. One job at each site sends 1.10, with headers, the index load and the probes. The rest is the replicated manifests, handshakes and moved groups, which were not counted apart on machines |
| 1.2 times with 14 jobs | Unchanged at 1.24 to 1.28. A protect waits for 14% of its time, and takes 48 s for a limit of 37 |
| 4,000 connections | With one job at each site it has 3,000 to 3,300, most of them presumably the sockets between its 145 idle agents and their core and gateway |
| Lookups, `cat` and grants | The median window's p99 is 43 to 53 ms, and a tenth exceed 0.8 s. In an earlier run the slow windows were mostly those in which 144 clients started on the core's machine. A core on a machine of its own was not measured at this size |
| A starved machine | Its lookups still time out, and it sets the tail: its jobs cannot move |
| 1.5 times at 1 TB | The workers' two vCPUs were 80 to 85% busy, much of it in the tunnel, and 15 to 17% stolen. The gateways' machines and the order of fetches limited the fetch, as described above |

Not measured with all 14 sites busy: an undeclared link, one declared ten times too fast, the leaders' site cut off at the peak, and a repair beside the jobs. The entries above have the first three on one machine.
