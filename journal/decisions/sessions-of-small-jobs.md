# Sessions of many small jobs

**Problem.** With 144 simultaneous jobs at each site, sites sent up to 2.08 times the needed bytes, and held 27,600 connections.

## Where the bytes went

A packet capture at one of three busy sites, each with 40 jobs of 150 MB in all, on packet-level links of 100 Mbit/s, 40 ms and 0.02% loss. Each figure is one run under a load average of
70 to 390. The columns are MB in the payload's direction; those of `protect` include what the uplink's queue dropped. "After" has the admission of fetches and the paced uploads too, which gain the most.

| Phase | | First transmissions | TCP retransmissions | Small packets, mostly probes and reports | Handshakes | Acknowledgements | On the link ÷ needed | Most connections |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Protect, 188 MB | Before | 259 | 52 | 7.0 | 8.8 | 3.2 | 1.37 | 3,436 |
| | After | 208 | 2.4 | 2.8 | 1.8 | 1.3 | 1.10 | 546 |
| Fetch, 150 MB | Before | 226 | 41 | 3.2 | 7.0 | 5.0 | 1.82 | 5,790 |
| | After | 157 | 0.2 | 1.4 | 1.6 | 2.8 | 1.08 | 548 |
| Restore, up to 150 MB | Before | 160 | 30 | 2.5 | 3.6 | 1.4 | 1.27 | 4,959 |
| | After | 143 | 0.0 | 2.2 | 2.4 | 0.8 | 1.00 | 419 |

The floor is 1.055, for headers and TCP's acknowledgements. A handshake sends 2.2 kB and receives 2.0 kB, half of which is the ML-KEM key share. On the busy machine it took 3.6 ms of CPU time at
both ends together, and 6.6 ms through a relay, whose agent makes a second one. A lone job of 3 MB opened 74 connections to protect, 14 to fetch and 28 to restore.

Handshakes had been the first suspect, but they were 5%. The largest term was congestion: hundreds of connections had about three packets of window each, and timeouts above them
requested or sent bytes twice. One connection for each session is already too many there, so the transport alone cannot cure it.

## What each change gains

`BenchmarkManyJobs` has only the sessions, with ideal admission or none. The cells are bytes sent ÷ payload; connections for 5 MB; packets dropped. Each is one run, and each column includes those before it.

| Case | Before | One subflow for each MiB on a shared link | Probes by the rate; growth up to one subflow for 256 KiB | No growth and late copies under congestion |
|---|---|---|---|---|
| 6 fetches | 1.07; 5.6; 0.1% | 1.07; 4.0; 0.1% | | 1.07; 4.6; 0.1% |
| The same, declared ten times too fast | 1.32; 25; 6.9% | 1.18; 6.4; 2.4% | 1.22; 11; 2.7% | 1.15; 8.4; 3.0% |
| 4 protects | 1.12; 21; 0% | 1.12; 21; 0% | 1.09; 21; 0.1% | 1.09; 21; 0.2% |
| 12 protects | 1.18; 25; 0.6% | | 1.11; 23; 0.6% | 1.11; 24; 0.4% |
| 6 protects, declared ten times too fast | 1.22; 37; 5.4% | 1.11; 21; 2.8% | | 1.13; 23; 3.1% |
| 6 restores | 1.12; 16; 0% | | 1.09; 16; 0.2% | 1.09; 16; 0.1% |
| 20 restores without admission | 1.21; 30; 2.3% | | | 1.16; 30; 3.4% |
| 30 fetches without admission | 1.55; 40; 14% | | | 1.48; 37; 14% |

The second column also forbade growth beyond its count. That is cheaper here, but would hold a job of 3 MB to 21 Mbit/s on an idle link with 0.1% loss.
Idle sessions, and an agent's idle connections to other sites, now close after 5 s instead of 90 s or 10 minutes. A transfer after a longer pause takes two more round trips.

A session that starts behind a full queue cannot see it. It now counts as congested if TCP holds its subflows below 6 KiB in a round trip, which takes about 4% loss.

## One job

Turnaround ratios of 359f116d and of the sessions after 98aac99c, side by side under a load average of 200 to 300. A restore moves an eighth less when the reader's site happens to hold a group.

| Topology | Protect and fetch, s: before | After | Ratio: before | After |
|---|---|---|---|---|
| `packets-250` | 17.2, 17.0, 17.2 | 16.9, 17.7, 17.0 | 1.30, 1.36, 1.30 | 1.34, 1.38, 1.34 |
| `packets-250-lossy` | 17.8, 17.3, 18.1 | 17.7, 17.9, 18.2 | 1.39, 1.34, 1.40 | 1.35, 1.43, 1.40 |
| `packets-1000`, with 500 MB | 11.8, 11.8, 11.4 | 11.9, 11.7, 11.7 | 1.46, 1.50, 1.43 | 1.46, 1.48, 1.50 |
| 250 Mbit/s with 4% loss | 32.2 | 33.3 | 2.49 | 2.44 |

## What did not help, or was not built

| Attempt | Result |
|---|---|
| A queue of 10 or 20 ms, a start at 1.3 times the share, or a fourfold acceleration, to fill the link | 77 to 79% payload with each and without. Random sources collide, and jobs wait for handshakes |
| As many subflows on a shared link as on an idle one, or a queue of 10 ms, for the last seconds of 40 real fetches | 16.1 to 16.3 s, against 16.3 and 17.3 |
| A floor of 45% of the peak rate instead of the share, for a link that is declared too fast | 2.7 and 2.9% dropped, against 3.1 and 3.2%; the same bytes |
| Probes by the delivered rate (e3e7fdde, removed in 98aac99c) | That rate is the last request's, so a small one delayed the first reports of a large one |
| Resumed TLS | Not built. Handshakes are now 1 to 2%, and most are a process's first with their peer |
| Frames on the control subflow | Not built. It would save under 1%, and probes would wait behind frames |

**What remains.** Where the link is declared ten times too fast, short sessions still fill the queue, so that a round trip takes 90 to 120 ms instead of 55 to 60. Only a process that
outlives the congestion, such as the site's core, knows the path's delay.
