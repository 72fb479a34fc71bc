# Compressing reads from the origin

**Problem.** Compressible data should arrive at least twice as fast as the link allows, at no cost to
incompressible data.

One core of a shared AMD EPYC VM, 512 KiB at a time, three runs each (all within 3%):

| Codec | Numeric CSV | Go source tree |
|---|---|---|
| S2 | 1.46x, 508 MB/s | 2.93x, 592 MB/s |
| Huffman only | 1.97x, 656 MB/s | 1.55x, 595 MB/s |
| **zstd, fastest level** | **2.67x, 156 MB/s** | **4.02x, 233 MB/s** |
| zstd, each file alone (one run) | | 3.38x, 201 MB/s |

Only zstd reaches 2x on both. Segments span small files, which gains a fifth on the source tree. Up to
eight workers prepare the segments of a response, and each writes its own in turn.

A histogram of 2 KiB sampled from each segment keeps random data away from the compressor; its only
cost is 9 bytes per block and 5 per segment.

**Known cost.** Compression takes about 10 CPU-seconds per GB of CSV, where a whole uncompressed read
takes the agent 1.8. Where the link is faster than the agent's cores can compress, it slows the read.

## Huffman coding when the search for matches is too slow

**Problem.** On 8 cores under the background load, CSV arrived at 1.64 times the link rate.

`go test ./internal/origin -run '^$' -bench Codecs -cpu 1`, numeric CSV, two runs on a loaded machine:

| Codec | Ratio | Encode | Decode |
|---|--:|--:|--:|
| zstd, fastest level | 2.68 | 112 MB/s | 655 MB/s |
| Huffman only, in a zstd frame without sequences | 1.98 | 457 MB/s | 1,070 to 1,200 MB/s |

Neither reaches 2x alone on one core, and a mix does. The agent spends at most half of its cores'
wall time on zstd, and Huffman codes the other segments. Readers see zstd frames either way.

`bench turnaround --shape csv --size 1GiB --load` on 8 cores that other work also used (load average 70
to 250); the link alone takes 8.6 s:

| Budget for zstd | Fetch | Bytes sent |
|---|---|---|
| Unlimited, and an earlier commit in other respects too | 5.85 s | 248 MB |
| A quarter of the cores | 3.94, 4.81 s | 449, 524 MB |
| **Half** | 4.35, 4.42 s | 372, 424 MB |

With a quarter, the link became the limit, at the poorer ratio.

I first meant to choose the codec by backpressure from the socket. A compressed request of 16 MiB fits in
the buffers of the agent's and the gateway's sockets, so the agent would seldom see any; that was not
built. The cost remains that a link faster than the agent is still fed compressed data.
