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
