# Paced uploads at a busy site

**Problem.** [Admission](upload-admission.md) was built for jobs of 10 MB and more. With 144 jobs of 2.6 to 31 MB at each of 14 sites, protects took 2.4 times
the links' limit. The runs below have one such site among 14, on packet-level links of 200 Mbit/s, 40 ms and 0.02% loss, with load averages of 170 to 570 on 32 cores.
Each figure is one run.

## Where the bytes went

| Suspect | Finding |
|---|---|
| Layout and padding | 8+2 from 1 MiB on, and stores add the local parity. A job of 2 MB does need 1.25 copies |
| Stripes that bypass admission | 89 of 144 jobs, with 40% of the bytes. They all start at once, on unpaced connections |
| Losses | 13% of the segments were retransmitted |
| Groups sent again | 203 of 1,440. A probe of a store needs a new connection, which the full queue delays beyond its timeout |
| Connections | 97 opened for each job, of which 10 to 30 carry data. Each job opened a connection and a session to all 13 stores, and then waited |
| Idle slots | A slot spans about five round trips of handshakes and syncs, and 0.6 s of sending |
| The log of `durability` | 11 kB for each job: its commit 7.6 after compression, its stage 2.1, its reservation 1.3. The leader sent 175 kB for each job |
| Placement | Planners that share a view all choose its ten emptiest sites, whose downlinks then get 1.3 times the mean |

## Design

The site's core gives a waiting upload a fixed rate, and passes its slot on when its last byte is *due*, not when it is acknowledged. Handshakes and syncs therefore overlap
the next upload, and the sum of the rates is always 92% of the link, less the core's own traffic. The agent writes each group to one plain connection on that schedule.
If the link is slower than declared, or a path loses packets, uploads fall behind, and the existing bound of twelve applies.

| Variant | Time ÷ limit | Sent ÷ needed | Groups sent again | Connections opened | Slowest `cat`, s | CPU of all nodes, s |
|---|--:|--:|--:|--:|--:|--:|
| Before | 1.31 | 1.53 | 203 | 14,041 | 8.2 | 307 |
| Paced admission, with preconnects for at most three agents in 2 s | 1.07 | 1.07 | 0 | 2,286 | 0.42 | 162 |

| Option | Assessment |
|---|---|
| Admit small stripes into the existing slots | Not built. By the times above, three slots leave a third of the link idle, and more slots overflow it whenever their idle times do not overlap |
| A multipath session for each group | It stays for stripes from 64 MiB on, for a site's last medium ones, and for an agent that is alone. It needs at least twice the connections, and ends before its controller has converged |
| Pace every stripe | Not built. The last stripes of a backlog would have ten connections, which carry 20 Mbit/s at 1% loss |

## Placement from a stale view

Stripes from 16 MiB on list alternatives, and `Apply` chooses. For smaller ones that would add a third to each reservation. Their planner adds noise to the fills instead.
A fixed 1% of the pledge made the fills uneven for a sole writer, and two tests failed. The noise is now what the unseen reservations could change, estimated from those pending at the
same core. For 2,016 stripes from one view, the busiest site gets 1.11 times the mean instead of 1.30.

## Machines that are slower than the link

At full size each of a site's 18 machines had a nineteenth of its link. Admission stopped at two thirds of the link, and took agents in order of arrival, so several of one machine.
It now prefers the machine with the fewest uploads, by the address of its calls, and gives each two while less than 85% of the link is in use. Raising the two thirds for all would
add uploads at a site with one machine, where they gain nothing.

## A link that is faster than declared

The first design never exceeded the declared rate, which [a tester showed](../bugs/overload/low_declared_link_caps_protects.md). The bytes of the uploads that start and end within an interval
are a lower bound of the link's rate. Above 110% of the declaration, the link counts as undeclared for a minute, which costs at most the 7% below.
The first, unpaced uploads often show that. Otherwise a probe does: a backlog of at least 5 s sends 3 s of its schedule without delay. Its uploads keep their slots until their
bytes are due, because the 8% of idle link would need over half a minute to drain their queue.

| 300 uploads of 3 MB in virtual time; the link is declared as | Time ÷ limit before | After |
|---|--:|--:|
| A half of its rate | 2.18 | Below 1.1, as for a tenth and a hundredth |
| Its rate | 1.09 ± 0.03 | The same |

With a correct declaration, `bench/overload/one_machine.sh` (6 sites of 50 Mbit/s, 30 jobs each, one run each, load average 390) took 32.9 s before and after.
A site sent 177 and 176 MB, of which 1.3 and 1.4% were retransmitted, and the slowest `cat` took 3.1 and 2.3 s. The run with 144 jobs was not repeated.

A controller that raises the rate until uploads become late was not built, since lateness also includes the stores' syncs.

## The edges, and what remains

Seventy jobs with 300 MB in all, at one site with 100 Mbit/s; one run each. No job failed.

| The link is declared as | Time ÷ limit | Offered, and delivered, ÷ needed | Retransmitted | Groups moved, of 700 | Slowest `cat`, s |
|---|--:|--:|--:|--:|--:|
| 1,000 Mbit/s | 1.10 | 1.23, 1.13 | 6.7% | 7 | 1.5 |
| Nothing | 1.09 | 1.22, 1.11 | 7.4% | 2 | 1.2 |

Only the bound of twelve uploads acts there, so their 120 connections keep the queue full. Pacing at the measured rate was not built: it could save those 7%, and would need a signal of
the queue to find a higher rate again.

**One job at each of 14 sites** took 1.20 and 1.21 times the limit (200 MB, 100 Mbit/s), and nothing was changed for it. Each stripe uses ten of 13 downlinks, and one or two sites get eleven groups,
which alone makes 1.10. On machines it took 1.6 times the limit after a round of small jobs: that had left the fills uneven, so sites got 8 to 13 groups. Smaller stripes would even that out, and multiply the manifests.

**One small job** has the same CPU time as on 359f116d: 1.6 s for its protect, in three alternating runs of `bench turnaround --shape job`. That took 0.59 to 0.86 s, against 0.64 to 0.74 s.
A first `publish` takes 6.4 round trips instead of 4.4. Its scan waits for its batches before it looks for renames, and only then [reports its end](pending-scans.md) in another batch. That was left as it is, since a mirror
may delete files after that report.
