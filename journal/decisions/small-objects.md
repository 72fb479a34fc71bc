# Many small objects through S3

S3 is to reach 80% of `fetch`. For 500 durable objects of 8 KiB, rclone reached 3 to 5%, and each object
cost the nodes 40 to 100 ms of CPU time. **The target is still missed**: 4 to 10% at rclone's defaults, 1%
at 50 ms, and 15 to 40% with 128 transfers. [Fetch performance](../../docs/performance/fetch.md#small-objects)
has the method.

## The limit

- rclone needs 0.27 to 0.46 s for these objects from a server that answers from memory, and `fetch` needs
  0.1 s with the pack seed. On unshaped links no gateway can therefore exceed about a third.
- rclone sends a HEAD and a GET for each object. The HEAD is one linearizable read. The GET is another, then
  a request to a store, which makes a third: 4 round trips, or 5 with a file key. With 4 transfers at 50 ms
  that is 500 / 4 × 4 × 50 ms = 25 s, where `fetch` takes 0.36 s. A gateway that already held every byte would
  still make one linearizable read for each request, and take 12.5 s.

So the work went into the nodes' cost for each object, and into letting a client's concurrency take effect.

## Three bottlenecks

**The scan of the stripe** (102b0e9). Seven holders' cores each compared every record of the stripe with the
project, for each GET. The result depends only on the project's item version and the committed stripe, which
are both immutable, so cores memoize it under that key and never have to invalidate it. The scan has its own
cursor: a cursor reports a read error only when it is closed, so the request's shared one would have let a
failed scan be stored. The earlier benchmark understated this cost, because it has only 500 small records.

**The windows** (48b5948). I expected more transfers to hide the round trips. At 50 ms, 64 and 256 transfers
both took 2.8 s, with or without the HEADs, and so did the origin. A window counts each request as 2 MiB of
48, so one user had 24 in progress. Reads of one block now have their own bound of 8 MiB, with at least 64 KiB
for each. Lowering the window's minimum instead would also multiply the connections of `fetch`. A read that
finds the bound exhausted uses the window rather than waiting, because it holds its weight through retries.

**Seven key holders for each GET** (d760e65). After the first change the profiles were flat: system calls,
gRPC and the scheduler, for ten linearizable reads an object, of which seven are the holders'. Concurrent
reads of one user, name and stripe now wait for the same request. Its failure is not shared, since it may have
begun before a grant, or belong to a download that was canceled.

Each change by itself, with a grant of the whole stripe, on 12 cores of a busy VM. Each row adds to the one
above, and each column is three alternating runs: seconds, then the CPU-s of cores, gateways and stores.

| Variant | 50 ms, 128 transfers | Unshaped, 4 transfers |
|---|---|---|
| Before | 5.70, 5.30, 4.82; 37 to 43 | |
| Memoized scan | 4.04, 3.13, 3.44; 15 to 19 | |
| Own bound for small reads | 2.78, 1.93, 2.28; 11 to 16 | 4.30, 5.24, 5.30; 24 to 30 |
| Shared seed requests | 2.24, 1.48, 1.98; 5 to 9 | 3.83, 4.14, 4.18; 18 to 20 |
| Seeds kept for 1 s (rejected) | | 3.51, 3.51, 3.56; 11 to 13 |

## All three

A dedicated VM with 32 cores, 8c4b5b9 against 5d61f84, three alternating runs. Its host was contended during
parts of the second and third.

| Links | Source | Transfers | Before, s | After, s | Node CPU-s before | After |
|---|---|--:|---|---|---|---|
| Unshaped | Origin | 4 | 1.81, 1.62, 1.64 | 1.74, 1.87, 2.28 | 5.5 to 6.0 | 6.0 to 7.3 |
| | | 128 | 0.50, 0.54, 0.58 | 0.59, 1.43, 0.87 | 3.2 to 3.5 | 4.4 to 7.5 |
| | Seed | 4 | 3.02, 3.32, 3.09 | 1.95, 4.18, 2.31 | 34 to 37 | 11 to 17 |
| | | 128 | 1.40, 1.32, 1.43 | 0.62, 0.64, 0.68 | 29 to 31 | 4.6 to 5.2 |
| | File keys | 4 | 3.01, 3.12, 3.28 | 2.34, 2.35, 3.28 | 48 to 49 | 21 to 26 |
| | | 128 | 1.45, 1.45, 1.56 | 0.74, 0.82, 0.93 | 33 to 34 | 9.5 to 10.2 |
| 50 ms | Origin | 128 | 2.88, 2.96, 2.91 | 1.56, 1.56, 1.64 | 4.4 to 5.3 | 4.4 to 5.0 |
| | Seed | 4 | 30.4, 31.9, 30.7 | 29.5, 28.6, 30.1 | 40 to 52 | 18 to 23 |
| | | 128 | 3.62, 3.49, 3.52 | 1.73, 1.76, 1.96 | 36 to 37 | 4.3 to 5.1 |
| | File keys | 128 | 3.12, 3.84, 3.37 | 1.61, 1.77, 1.72 | 42 to 47 | 7.7 to 9.4 |

The unshaped origin was slower, so I timed it again with 128 transfers and five copies in each of three runs.
The first copy took 0.54 to 0.61 s before and 0.53 to 0.75 after, with 3.9 to 4.3 CPU-s against 4.4 to 5.5,
presumably for the additional TLS connections. Later copies took 0.38 to 0.54 s with either. With 4 transfers,
`BenchmarkDownloads` gave 1.87 to 2.09 s before and 1.81 to 2.21 after.

## Not adopted

| Option | Reason |
|---|---|
| Keep seeds in the gateway for 1 s | It saves 8 to 15% more at 4 transfers, but a key would outlive a revocation. Measured without a commit |
| Request fragments during the GET's resolution, from what the HEAD found | Not built. At most 1 round trip of 4, and the audit log would show reads of versions that were never served |
| Remember that a seed was refused | Not built. The prototype above also kept refusals, and took 4.55, 5.14, 6.10 s with file keys against 5.74, 6.07, 6.14 |
| Recommend `--s3-no-head-object` | 1.65, 1.34, 1.61 s against 2.24, 1.48, 1.98 at 50 ms with 128 transfers, but those ran later, on open connections. The tests of mixed versions do not cover that flag |

## Appenders that waited for a later audit batch

Every appender took the write lock to learn its batch's result, and so could wait behind the next batch's
sync. They now share one `sync.OnceValue`. A temporary test timed `audit.Log` alone, with two directories on one
disk, in three alternating runs. The figures above predate this change.

| Load | Before | After |
|---|---|---|
| Open loop, 2,000 records/s: p99, ms | 3.8, 4.2, 3.7 | 2.9, 3.0, 3.3 |
| Open loop, 20,000 records/s: p99, ms | 4.1, 4.0, 3.9 | 3.9, 4.0, 3.5 |
| 64 appenders: records/s | 34,300, 30,200, 33,000 | 40,000, 56,600, 62,200 |
