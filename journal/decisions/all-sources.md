# Reading the origin and fragments at once

## The problem

`--source auto` left an origin only when it failed or was silent. With links of 100 Mbit/s, one site fetched 100 MB in
9.2 s and 13 sites in 97.5 s, although `--source durable` took 13.4 s. A reader at 1 Gbit/s got the rate of an origin
at 100 Mbit/s. [Fetch performance](../../docs/performance/fetch.md#several-sources) has the current figures.

## The roofline

The 100 MB are one stripe on ten sites. Each data group has 12.5 MB, so reading only those makes each of eight sites send
150 MB, or 12 s. With parity and the origin, eleven sites send 1,175 MB (a reader's own site is free): 8.5 s. About 1.4 s pass
before the first fragment: resolving, connecting, 0.5 s of measuring, and the pages. So the floor is about 10 s.

## Options

| Option | Outcome |
|---|---|
| Always read both | Every fetch would cost keys and eight more authorizations, and small files would lose the origin's compression across files |
| Choose one source by its rate | The 13 readers get the 13.4 s of `--source durable`, and two equal sources add nothing |
| Request late blocks from both | The duplicates take the link that is the limit, and the output would have to accept a block twice |
| **Move runs of blocks between the sources** | Chosen |

One scheduler for each agent sees the queues of all transfers of an engine, so the parts of `cat`, the ranges of an S3 client and
the jobs of a directory are divided together. Every block has one owner. Fragments take runs from the end of a queue, and then
from the ends of requests in flight; a request is aborted when its next block has gone. The share is the one with which both
finish together. A read from fragments that the origin would finish in half the time is canceled, with an exponential pause.

The origin counts as slow against the site's declared link, or 1 Gbit/s. Bytes on the wire count for that, so a compressing
origin that fills the link stays alone. Responses that wait for the reader's disk or CPU do not count as slow.

## Each change's own gain

The slowest of 13 readers, 14 sites, 100 ms. One reader takes 8.9 to 9.1 s. The load average was 70 to 350.

| Change | Seconds | What the traces showed |
|---|---|---|
| Both sources, data groups only | 14.1, 14.7, 15.5, 16.4 | The data groups' links were full, and the two parity sites idle |
| Whole rows from the eight least busy stores | 14.2, 15.2; medians 12 | One slow store held back a read of 40 MB, and with it the whole backlog |
| Reads of a third of the backlog, which may be twice the measured need | 12.6, 12.7, 12.9 | Sites sent 1,360 MB |
| Hedges only after 1 s while both are read | 12.3, 12.5 | A hedge penalizes a busy store, and each partial row of it then costs a whole one |
| Reads of half the backlog | 11.8, 12.2, 12.7 | Parity sites still send 90 MB and the others 120, because partial rows need their data groups |

The remaining rows have the multipath transport beneath them, whose first request is slower, which enlarged the backlog.

| Change | Seconds | What the traces showed |
|---|---|---|
| The transport alone | 12.9 to 17.8 in six runs | Up to six hedges for each reader, of stores that were only twice as slow as the others |
| A hedge only if the rest takes four times the typical read; a backlog of three latencies, not four | 12.0, 12.2, 12.4 | Parity sites sent 75 MB and the others 125 |
| Reads start at a row, where a plain record lets the scheduler compute it | 11.7, 11.9, 12.0 | 100 and 120 MB |

That last build took 12.2 to 21.3 s in six later runs, at load averages of 220 to 450 and with a saturated disk, to which the 13
readers sync 1.3 GB. At a load of about 100 it took 11.7, 11.7 and 12.1 s.

| Change, one or two runs at a load of 60 to 220 | Random, s | Hexadecimal text, s | What the traces showed |
|---|---|---|---|
| Before; one reader takes 8.7 and 9.0 s | 11.8 | 12.8 | The split starts after 1.1 to 1.3 s |
| The agent reports how many sites read, and partial rows count first in the balance | 11.6, 11.4 | 13.0 | It starts after 0.6 s. Reads of text are a row and a half |
| The backlog is in stored bytes | | 12.8, 12.5 | Parity sites send 74 MB and the others 123 |
| Reads start at a row that the pages locate (3bb50544, removed in 3dbad893) | | 12.8 | 80 and 123 MB: no gain |

## A link far slower than declared

A dialer counts each peer's bytes beneath TLS. A response is silent only if none arrive, or if over 4 MiB have, which must
belong to others. Until the agent's bytes have arrived at 4 Mbit/s, fragments join only after a probe of one block has been twice as
fast. The probe is a duplicate: taking the block from a request in flight lost that request's bytes.

| 8 MB at 1 Mbit/s and 40 ms, of which idle Raft traffic takes 0.18; one run each | Seconds |
|---|--:|
| Before, declared as 10 Gbit/s; `--source origin` failed | 142 |
| Arrivals, and one block at a time from the end of the requests; declared as 1 Gbit/s, like the next rows | 109 |
| Arrivals and the probe, with half of today's pause | 95 |
| The same with `--source origin` | 85 |
| A client of 6960906, which has one connection for each request | 76, 77 |

At 0.3 Mbit/s, 2.7 MB took 288 s against 274 s.

A silent origin keeps one block, so that its timeout finds it dead. Arrivals prevent that timeout, and an origin that slowed to
1 Mbit/s then cost 3.0 s. It now keeps the block only while its sockets are silent too, and costs 1.2 s.

## Wrong guesses

- I took the greater of the received and the delivered bytes as a source's rate. Eight streams complete their 512 KiB segments
  together, so 4 MB/s read as 12. Blocks now give only the compression ratio.
- A backlog of 2 s in eight requests lost 7.8 MB of incomplete rows when all stores stopped, and cost 4.6 s in the model of
  `TestSourcesAreDividedByTheirRates`. With 1 s and three requests it costs 1.9 to 3.2 s, of which 1 s is lost without a failure too.
  An origin that crawls or stops costs 0.7 to 1.3 s there.
- The silence timer restarted whenever another stream had received a byte since it was set, so an origin that stopped in
  mid-fetch could take 3 s. It now counts from the agent's last byte.

## What it costs

Behind a link that is slower than declared, fragments only displace the origin. The scheduler notices that after 2 s and
returns to the origin. In the model this costs one request for keys and 0.5 to 2 s, once.
