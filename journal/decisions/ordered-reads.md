# Ordered reads: `cat`, `WriteRange` and S3 GET

`cat` and one `curl` stream reached 0.5 GB/s on unshaped links, and rclone 51 to 61% of `fetch`. The Go
client reached 2.6 through the same code. "Idle" below is a dedicated VM with 32 cores, 602879c against
b9cc179 in three alternating runs; the later commit also has unrelated changes. "Shared" is 5 cores of a
busy VM for the whole federation, where wall time follows total CPU time. The current figures are in
[fetch performance](../../docs/performance/fetch.md).

## `cat` was limited by the pipe

A program that only writes from memory to a pipe shows it. GB/s, shared, six runs each:

| Method | Pipe of 64 KiB (default) | Pipe of 1 MiB |
|---|---|---|
| `write` of 256 KiB, as `cat` did | 0.43 to 0.65 | 1.11 to 1.39 |
| `write` of 32 KiB | 0.99 to 1.30 | 1.27 to 1.62 |
| Copy to new 4 KiB pages, then `vmsplice` | 0.42 to 0.54 | 0.96 to 1.23 |
| **Copy to a new huge page, then `vmsplice`** (7bdae8b) | 0.57 to 0.86 | 1.59 to 3.92 |

Splicing the pooled block buffers would save the copy, but is wrong: a reader that splices onward still
references the pages when the pool reuses them. Splicing starts after 2 MiB, so small reads are unchanged.

Idle, from the origin: 0.51, 0.59, 0.58 GB/s before and 1.66, 1.70, 1.76 after. The Go client gained nothing
from the origin (2.82, 3.08, 2.50 before; 2.70, 2.66, 2.28 after), so this gain is the pipe's alone.

## Reads from fragments made too many requests

Each part of 16 MiB was authorized at eight stores: 512 requests per GiB, where `fetch` makes 64. Parts
could not simply grow, because concurrent parts took turns in the window and so ended together. A part now
starts when the window has admitted the previous one (2f76de4), and the parts of one read share its file key.

| Idle, from fragments | Before | After |
|---|---|---|
| rclone, 2 GiB | 2.57, 1.73, 1.81 s | 1.24, 1.36, 1.41 s |
| The same, CPU-s of all nodes | 21.2, 20.0, 20.2 | 15.6, 15.0, 15.3 |
| Go client, GB/s | 1.57, 2.45, 2.02 | 2.68, 2.18, 2.61 |
| `cat`, GB/s, including the pipe's gain | 0.49, 0.56, 0.51 | 1.55, 1.62, 1.51 |

Shared, with parts of 64 MiB: the gateway's peak RSS under rclone fell from 680-790 MB to 340-430, and with
four sites at 50 Mbit/s, `cat` of 512 MiB fell from 7.7-8.4 s to 6.2-6.4.

| Other rule | Gain by itself |
|---|---|
| Concurrent reads divide the origin's eight streams. The AWS CLI's ranges of 8 MiB were four requests each | Idle, 256 MiB: 2.17, 1.97, 2.09 node CPU-s before and 1.96, 1.86, 1.95 after. No change in wall time |
| No part starts while the writer has a backlog of twice a part's duration | Shared, a reader at 100 MB/s, from fragments: the other nodes' CPU-s fell from 3.4-3.5 to 2.6-3.0, because parts stay large. I expected it to save memory, but peak RSS fell by only 3 to 10%: the first 128 MiB are requested before the writer's speed is known |

A read never waits for one of the stripe reader's two slots for long runs, and uses short runs instead.
Behind 14 other reads at 100 Mbit/s, that wait would exceed the gateway's timeout. This was reasoned, not observed.

### Costs found on shaped links, and removed

All at 100 ms, shared.

| Variant | Result |
|---|---|
| Concurrent origin reads start with large parts (2f76de4) | rclone, 1 GiB at 1 Gbit/s: 9.79 to 10.00 s against 9.64 to 9.74. With the staggered start restored (111562b), 9.60 to 9.81 against 9.59 to 9.80 |
| Parts bounded only by bytes, not also to eight (2f76de4) | `cat` of 512 MiB without a rate limit: median 1.84 s against 1.79; 1.83 with the bound, at a lower RSS |
| Fragment parts of 64 MiB (2f76de4) | The same from fragments: median 2.44 s against 2.23. With 42 MiB (a4996b0), 2.27 |
| A stripe window of 2 latencies, not 1 | 2.33 s with 64 MiB and 2.29 with 42, against 2.26, and the RSS of `fetch` rose from 400 to 650 MB. Dropped |

## S3 against `fetch`

**Most of the gap came from the shared VM.** Idle, the old code already gave 74 to 84% in `bench/s3.sh`, and
86 to 95% in `BenchmarkDownloads`, which syncs the disk before each copy. The new code gives 74 to 111% and
84 to 102%. In the script, a new gateway's first copy took 1.93 to 1.98 s before and 1.76 to 2.04 after; its
second 1.68 to 1.78 before and 1.33 to 1.50 after.

I had expected the gateway to limit the AWS CLI and `curl`. Against a server that answers from memory, both
are nearly as slow, so no gateway would bring them to 80%. One `curl` stream into a pipe is unchanged: 0.46
to 0.51 GB/s before and 0.45 to 0.48 after.

The gateway's profile for one stream, shared, in CPU-s per GiB:

| Cost | All | On the goroutine that writes the reply |
|---|--:|--:|
| AES-GCM, in and out | 0.60 | 0.28 |
| `memmove`: 0.22 around TLS, 0.08 into the read-ahead | 0.30 | 0.15 |
| BLAKE3 | 0.22 | |
| TCP, wake-ups and the rest | 0.89 | 0.31 |
| Total | 2.01 | 0.74 |

So one stream cannot exceed about 1.5 GB/s with `crypto/tls`. The copy into the read-ahead is 4% and runs in
parallel, so it stayed.

## Small objects

They did not get faster. Idle, 500 objects from the origin took rclone 2.27, 1.70, 2.03 s before and 2.02,
2.11, 1.85 after. From fragments, the AWS CLI took 3.68 to 4.01 s before and 3.67 to 4.34 after, in six runs.
`fetch` takes 0.1 s, because one authorization covers 1,024 files; a GET has two of its own.

From fragments a GET costs the nodes 40 ms of CPU time. Seven key holders each check the reader's entitlement
to every record of the stripe before they release its seed.

| Option | Verdict |
|---|---|
| Keep seeds between requests | Refused: no cache may outlive a revocation |
| Ask only for the file's key | Shared, 500 GETs on a stripe of 2,000 records: 2.8 s against 4.3 to 5.4. It adds a fourth round trip to every small read, so it was dropped, without a commit |
| Cores remember the result of that scan for each state of a project, after the linearizable read | Built later; see [small objects](small-objects.md) |
