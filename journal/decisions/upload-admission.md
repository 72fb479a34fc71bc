# Admission of uploads at a site

**Problem.** [504 simultaneous protects](three-terabytes.md) committed almost nothing. `bench/many_protects.sh` shows the same with 50 agents at
one site, each with 10 MB, on a packet-level link of 100 Mbit/s that needs 52 s for them. Each process paces itself as if it had the whole link. Its sessions
start behind a full queue, take that delay for the path's, and answer the losses with more connections. A row or a probe's new connection then takes over
3 s, so working stores count as failed, and their groups are sent again. Raft's connections have the same losses.

All runs had load averages of 120 to 800 on 32 cores, which also delay the link emulator. Each line is one run, unless it has several figures.

| Variant | Slowest job, s | Sent, MB | Groups sent again | Connections | Slowest Raft write, s |
|---|--:|--:|--:|--:|--:|
| f5334cdc | 117, 108, 111 | 1,225, 1,133, 1,120 | 700, 529, 477 | 7,749, 7,953, 7,963 | 23.3, 4.6, 18.4 |
| Only this: any byte from a store, such as a session's report, counts as contact | 96 | 951 | 166 | 8,112 | 24.2 |
| Only admission by the site's core | 60 | 726 | 14 | 3,429 | 1.0 |
| Both, and the admitted agents divide the rate | 63 | 687 | 0 | 2,977 | 1.6 |
| They also divide the connections | 60, 62, 58 | 684, 679, 687 | 0, 0, 1 | 2,870, 2,929, 2,910 | 1.1, 2.2, 0.5 |

The remaining connections are mostly those of finished jobs, which close after 90 s. One job of 200 MB at 250 Mbit/s took a median of 10.0 s before
and after, in seven alternating runs each: 9.9 to 11.3 s, and 9.5 to 10.9 s.

**Where to admit.** The agents are separate processes, and only their core sees them all. A wait inside `ReserveStripes` would also bound earlier
agents, but a lane reserves ahead and a root waits for its parts, so jobs would hold slots while they wait for each other. A slot is therefore taken just before
the first byte, and returned when most groups are acknowledged. Dividing the link without a bound was rejected unmeasured: 50 agents have 500 sessions, whose least rates
exceed this link.

**A link that is slower than declared** is only partly solved. With 1,000 Mbit/s declared:

| Variant | Slowest job, s | Sent, MB | Groups sent again | Connections |
|---|--:|--:|--:|--:|
| f5334cdc | 94 | 1,051 | 368 | 5,566 |
| At most 12 uploads | 89 | 1,018 | 74 | 4,775 |
| They divide the rate, which I expected to help | 106 | 1,141 | 139 | 9,821 |
| They also divide 512 connections: **chosen** | 86 | 1,044 | 70 | 4,063 |
| They divide about 256 | 84 | 1,027 | 88 | 4,192 |
| At most 6 uploads, with 512 | 82 | 1,001 | 57 | 4,275 |

A lower bound gains little, and lets fewer slow jobs block a site. Leaders changed in each of these runs. One such job alone sends 15 MB instead of 13, so the start of
a session at the declared rate is a suspect. Three jobs at each of 14 sites, on 30 of 1,000 declared Mbit/s, took 32 s with and without admission.

**Uploads that are slow for local reasons** first counted like those on a congested link. Twelve jobs with `--limit-mbit 1` then delayed a protect of 3 MiB by 43 s of virtual time on an idle
link, and reads that hang would have blocked it without a bound. An agent now reports whether its streams wait for the encoder or the limiter, and such an upload counts only with its rate.
That protect takes less than 3 s. They still count among the three that always run, since socket buffers hide congestion from a rate-limited job for many seconds.

**A link that is faster than declared**, as one of 10 Gbit/s without a declaration, was limited to three large uploads. Measured rates beyond the declared one now raise the bound.
Only the queue's unit test covers that. Uploads that together reach between two thirds and all of the declared rate do not discover the rest.
