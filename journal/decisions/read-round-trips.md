# The round trips and the read-ahead of small reads

## Round trips

`cat` took 7 round trips: a linearizable read and a report to a witness for `ResolveFetch`, 2 for the connection, 1 for the
request, and again a read and a report for `Authorize`. A further S3 range took 6, with a third report for the version log.

A report must follow the sync of its record, or a disk image from between the two lacks the record unnoticed.

| Option | Outcome |
|---|---|
| Report a counter early, and write the record after the authorization | That image has the counter, so the evidence is weaker |
| Report the size that the log will have | A crash before the write looks like a loss |
| Serve before the acknowledgement | [The bug](../bugs/audit/read_is_served_before_its_report.md) that the wait fixed |
| **Log what the local replica predicts, and retract it if the confirmed replica differs** | Chosen |

The prediction is a second run of the same handler, in which confirming a group does nothing and logging ends the run. The
real run is unchanged, and accepts the early record only if it equals its own. So the prediction can permit nothing. It
costs a second evaluation, during the wait for the majority.

Retractions are rare, and have their own files, so the format of segments stays and a scan needs no look-ahead. A core that crashes
between the record and its retraction shows a read that was never served. That was already so for a crash before the reply.

| Change | `cat` | First S3 range | Further range |
|---|--:|--:|--:|
| Before | 7 | 8, or 6 with a connection | 6 |
| Predicted records (calculated) | 5 | 6 | 4 |
| A version that has been reported is not reported again (calculated) | 5 | 6 | 3 |
| A first read connects to the agent that the local replica names, while it resolves (measured) | 4.0 | 4.0 | 3.0 |

The last row is `TestEachReadIsLoggedWithinTheRoundTripOfItsAuthorization`, in virtual time. `cat --source durable` cannot
connect early, because only the resolution names the stores.

## Read-ahead

htslib sends `bytes=N-` for each region and closes the connection after a few blocks. The gateway requested up to 128 MiB at once.

| Option | Outcome |
|---|---|
| Every download starts small | Each step of the growth waits for a request, so whole downloads lose two of them |
| Request everything, but read lazily | The sockets' buffers still take megabytes for each request |
| **Only open ranges, and htslib's request for the header, start small** | Chosen. A request for the whole object or a bounded range states what it needs |

`bench/regions.sh`, three runs each, in MB that cross sites:

| Change | MB |
|---|---|
| Before | 760, 761, 773 |
| Two blocks, and one more for each that is written | 78, 103, 117 |
| `TCP_NOTSENT_LOWAT` of 64 KiB on such replies | 35, 36, 71 |
| A read-ahead of a quarter of the square of the written blocks | 25, 26, 37; 19, 22, 30 under less load |

I expected the first step to suffice. But htslib keeps its old connection open until the next one has answered, and meanwhile the
gateway's socket took 4 MiB, which counted as consumed. The client's own buffers still take two or three blocks.

A whole download through `bytes=0-` pays for this with about four more requests in sequence: 1.33 s against 0.90 s for 70 MB at
1 Gbit/s and 40 ms.
