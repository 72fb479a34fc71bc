# The protect pipeline, and what it costs

Figures are from a shared machine with a load average of 35 to 140, so CPU differences under about a
third are noise. No run on a quiet machine was made. Current figures are in
`docs/performance/protect.md`. `protect-cpu.md` continues this entry, and returns to direct I/O.

## One slow site must not set the pace

A stripe is encoded once for all groups in a bounded window, so the slowest stream throttles the rest.

| Option | Result |
|---|---|
| Drop a stream that blocks the window, and reassign it | Not built. After any short stall, a healthy stream stays one window behind and looks the same as a slow one. Socket buffers also hide several MB of each stream |
| Stripes small enough to keep in memory | Not built. At 64 MiB there would be 16 times as many manifests |
| Let the stream continue from its own encoder, and move it only when the uplink is idle | Chosen. A wrong guess costs CPU, not bandwidth |

This works because the payload is a pure function of its range: any part can be encoded again from
verified blocks. Reassignment and regeneration use the same code. The price is that segments at the
edges of a 4 MiB batch are encoded twice, about 6% of the reading and encryption. Before it moves a
group, the writer asks the store how much it has written, which also tells a slow sync from a dead site.

With three undeclared sites at 50 Mbit/s, 1000 MiB took 11.7 and 12.1 s, against 10.7 s on even links.
Waiting for those sites would take 21 s by calculation. The agent's CPU rose from about 3.2 to 4.1 and
4.9 s per GB.

## Changes to the stores' CPU, each by itself

CPU-seconds per GB in all stores, one file of 1000 MiB.

| Change | 1 Gbit/s | Unshaped | Outcome |
|---|---|---|---|
| Before | 6.7, 6.8, 7.0, 8.9 | 3.1 to 4.7, at 692 to 1235 MB/s | |
| Socket low-water mark, first attempt | 7.1, 7.5 | | No effect: a wrapper hid the server's descriptor |
| The same, working (230cdd2) | 6.8, 7.7 at load 138 | | Kept. No gain shows in the total. In the profile, socket reads fell from 13% to 7% and the scheduler's search from 13% to 5%, while `pwrite` rose from 17% to 40% |
| Direct I/O in 1 MiB writes (db2ebf8) | 6.0, 6.2 without the mark; 4.1 with it | 3.3 to 3.8, at 718 to 759 MB/s | Removed in eee8955 |
| Preallocation (043939e) | 4.6 to 5.9, in runs with faults or uneven links | | Kept. Alone in a write loop: 0.82 to 0.55, and 0.60 to 0.47 s per GB |

Direct I/O is the cheapest way to write: 0.23 s per GB in the loop. It also avoids new page cache
memory, whose cost on this virtual machine varied between 0.5 and 2.9 s per GB. It lost because
unshaped writes were a fifth slower, and because every first read is then cold: 3 to 4 GB/s against
30 GB/s and more. Its writes were synchronous; a second buffer might recover the first loss. On stores
whose reads are cold anyway, it may be the better choice.

I expected hashing and encryption to dominate a store. They are 11 to 14% of it. The Go runtime's
monitor thread alone takes 17 to 25% on a shaped link, and was not addressed.

## Several stripes side by side (59b2efb)

Between separate machines one TCP stream carried 24 MB/s, so the 4 streams of a narrow layout cannot fill
1 Gbit/s, nor 10 streams 10 Gbit/s. A job now runs enough stripes at once for the site's declared link.
Its gain was not measured: the simulator does not limit a single stream in that way. A job of one stripe
does not benefit.
