# Many connections under one pacing rate

**Problem.** On links with packet loss the main job took 3.5 times the link limit. One CUBIC connection carries 7 Mbit/s at 60 ms and
0.1%, and a fetch used 8 of them, a protect 10. The proxies of the simulator end TCP, so they had hidden it.
[The measurements](../../docs/performance/links.md) are from the packet-level links that were built first.

## Options

| Option | Result at 250 Mbit/s and 60 ms |
|---|---|
| BBR | It needs a kernel module that an unprivileged process cannot load. Ten such connections left a competing flow 0.2 Mbit/s |
| QUIC | quic-go uses Reno, so loss limits it too: 10 Mbit/s |
| Requests by range on 64 connections (`plainCount` in `BenchmarkLinks`) | 241 Mbit/s, but a round trip of 118 ms, and a competitor keeps 35% at 0.1% loss and 2% without. An upload is one ordered stream with one acknowledgement, so stores, repair and Raft would each need a new protocol. Only the raw connections were measured |
| The kernel's pacing and `TCP_INFO` at the sender | The sender across sites is often a gateway, which only splices, or a proxy |
| **Streams beneath HTTP, paced and measured from end to end** | 240 Mbit/s at 66 ms. No handler changed, and it works through gateways and proxies and in virtual time |

Only transfers of 384 KiB or more between sites use a session, so that small requests cannot become slower.

## What each part gained

Single runs under a load average of 150 to 400, so small differences are noise.

| Change | Before | After |
|---|---|---|
| The first design: a delay controller, a window for each subflow, and doubling of the subflows | Ratio 4.2 (with the index load) | 1.59 |
| A queue lowers the rate only while it lasts, and for good only once it has outlasted a loop delay. The emulator got a higher priority in the same step | 188 Mbit/s | 239 |
| Frames that a subflow holds back are sent again, and only reports with a probe measure the queue | 166 at 1% loss; 185 at 150 ms | 225; 231 |
| No decrease below the delivered rate, and a pause of the increase where the queue last formed | Mean queue 13 ms when the declared rate is ten times too high | 8 ms |
| An overflow, known from the receiver's `tcpi_rcv_ooopack`, cuts the rate | A competitor behind 10 ms kept 17 and 40% | 29 to 53% |
| A session keeps its share while congestion delays its reports, and prefers the subflows that it needs | 50 downloads: 40 Mbit/s in the first 3 s | 174 |
| The needed subflows cover the wait for a report too | 11.35 of 12 MB/s with 250 kB/s for each connection, and at least 10.92 in 96 runs in virtual time | 11.74, and at least 11.67 |

## Wrong guesses

- **That the least delay of any message is the path's.** When a stream's window was full, the only arrivals were retransmitted frames. They
  looked like a queue of 460 ms, and the rate fell to 4 Mbit/s.
- **That late frames show loss.** A descheduled reader looks the same, and on a busy machine sessions grew to 128 connections for nothing.
  Only the kernel's counter tells them apart.
- **That a loss beside a queue is an overflow.** At 0.01% it cut one of a protect's ten sessions by a third, and the others waited for it. The
  rule now needs several losses on an otherwise clean path, and so misses some overflows. That is why the 40% is not always met.
- **That every overdue frame should be sent again.** On a path of 1 Mbit/s all are overdue, and the copies took seconds without any progress.
- **That a short-lived share is harmless.** It shortens the tail of a protect, but sessions that congestion had silenced gave their shares to the others.
- **That a session should grow with all bytes ever requested.** A refused regeneration then cost 110 kB of handshakes.
- **That sessions miss overflows because each sees only its part of the losses.** 83f184d9 shared a receiver's losses among its sessions and yielded
  longer, and e1086305 removed it. A competitor behind 10 ms kept 16% beside one sender and 39% beside eight, against 54% and 37% without
  (single runs). Both variants grew to 129 connections there after the overflows of their first seconds, which is the next thing to examine.

## Costs and limits

- A session has a start of a few round trips, which the simulator's proxies did not have before. Frames and reports wake both ends often:
  stores use about twice the CPU time for each byte there, and about the same on packet-level links.
- Before the later tuning, sessions by themselves made the three transfers 8% slower at 1 Gbit/s there, and 12% at 10 Gbit/s (medians of three alternating runs).
- A pause of the sending process idles the link after a few milliseconds, where a full socket buffer did not.
- Behind an HTTP proxy, a downloader's socket sees no loss, so the session keeps the longer queue.
- The failure of the control subflow ends its session, as that of a request's one connection did before. Surviving it would need
  cumulative acknowledgements and repeated resets, and would delay the news that a process has died.

## A server's memory

A caller could open 1,024 streams of 4 MiB in each session, and acknowledge frames that it had not read.

| Option | Result |
|---|---|
| End the session that exceeds a limit | An honest uploader behind a slow disk would lose all its transfers. Not built |
| Credit for the session | Credit cannot be taken back, so idle sessions would hold the server's whole limit. Not built |
| Stop reading a subflow, unless a reader waits for its next frame (49443f3a) | The guess was that TCP would hold the sender back and nothing could deadlock. One unread stream [halted its whole session](../bugs/stores-and-repair/memory_limit_halts_multipath_sessions.md) |
| **Always read, refuse the frame, and have the sender keep it (bc0ecf2e)** | No stream waits for another |

## A stripe that committed late

After a link fell from 600 to 100 Mbit/s, a trace showed no stall and no starved session: each delivered about 1.5 MB/s throughout. The commit
came 8 s after the stripe was encoded, because its successor started then and took half of the link from the encoder's window of 40 MiB.
The successor now starts two batches before the end. The gain, about 4 s there, is calculated.
