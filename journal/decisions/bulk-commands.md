# Commits, releases and compactions of many small files

Every replica applies `durability` on one thread, so the time of `Apply` for each file is the roofline of all three.
Figures are for files of 64 bytes on seven sites with round trips of 20 ms. "Loaded" means a load average of 70 to 350
on 32 cores, where only CPU time and bytes compare.

## The cost of a commit grew with its collection

Each file looks up its hash, which is absent, and `SeekGE` read one block at every level for it.

| CPU µs for each file, at a collection size of | 1M | 5M | 10M |
|---|--:|--:|--:|
| `SeekGE` (an earlier measurement) | 19 | 36 | 86 |
| `Get` (an earlier measurement) | 21 | 27 | 55 |
| `SeekPrefixGE` with the filters of the last level, in key order | 9.3 | 12.1 | 12.4 |

Pebble's `Get` never reads the filter of level 6, and opens each table again. In key order a stripe's 8,192 lookups find
their tables open. Moving the lookup out of `Apply` was therefore not needed.

## Release and deletion

`unprotect` sent 2,048 files in each entry and waited for it. Each deleted copy took six lookups.

| Change | Its own gain, for 200,000 files |
|---|---|
| An entry names a range and the digest of its copies | 181 MB between sites became 15 MB |
| Batches overlap, and a transaction reuses Pebble's iterators through `SetOptions` | The command takes 2.5 s instead of 10.2 s, idle. These two were not measured apart |
| With both, and blobs read in key order | All cores take 157 s of CPU time instead of 303 s, deletion included |

A release that only marks a path, in constant time, would make every reader of a copy consult the marks: listings, holds,
pins, sweeps and archives. The range keeps each rule as it was. Its digest matters because the proposer has checked
particular versions against projects; a range that has gained a copy changes nothing, and the list is sent instead.

Reading the hash traces in key order gained less than the noise of the loaded machine. What remains of a deletion is six
writes, two of them at random keys, and Pebble's compactions of those.

## Admission

A core admits 16,384 units of one caller, where a unit is one file of a commit. Two full stripes fit, so one is applied while
the next is replicated. Small commands pass at once. The core's own deletions count double and come in batches of 1,024, which
limits their rate without a constant that would suit only one machine. With batches of 2,048, another user's one-file protect
took a median of 1.31 s during the release and deletion of 200,000 files, against 0.70 s before it, in one run on the loaded
machine. The smaller batches have not been measured.

## The pipeline

- The planner examined 512 files, waited for the slowest, and went on. Up to eight such windows now overlap.
- A lane reserved one stripe at a time, and a reservation waits behind the commits in `Apply`. Stripes under 8 MiB no longer
  delay the next reservation. That raised the agent's memory to 812 MiB at 600,000 files, so a job now has at most seven
  full stripes open.
- A stripe with a root waited for the reply to its parts' commit, and large files chained those waits. It now names them, and
  the core orders the proposals. The wait there is at most 200 ms, because the evidence of liveness ages meanwhile.

These three were measured only together, and on the loaded machine: 12.0 s against 15.1 s for 200,000 files.

With every change, and on 32 idle cores, that first protect takes 4.2, 4.9 and 4.9 s against 7.0, 5.9 and 6.2 s with 6960906,
in alternating runs. The agent takes 43 s of CPU time instead of 96 s. The guess of three times as fast was wrong for such a
machine, on which the old capsules ran in parallel: 15 µs of `Apply` for each file are 3 s by themselves.

At 10 Gbit/s, all changes up to e875d9a8 together make the `protect` of 100,000 small files 32% shorter, and that of 4 GiB in large
files **40% longer**, with 1.8 times the CPU time. The loss of time [did not recur](large-files-at-10-gbit.md)
in later series. On slow links, admission by caller showed no gain: a one-file
protect still ended with the bulk protects of 13 other sites.

## Admission at the leader

In that case the log has only 5.9 MB, but its leader sends it 13 times: 91 MB with its own fragments, which take 24 s at 30 Mbit/s. Every caller was
within its window, and all their entries were in the log before the small job's. The leader now keeps bulk commands in a queue for each site, since a site's
commands must stay in order, and appends as many bytes as it has applied in the last half second. That needs no declared rate, and no change of proposers or `Apply`.
A site that is alone gets 1 MiB at once, so that one job does not wait for the window to grow.

Learners pull from followers, as those of the index do, but only while the leader reports that commands wait for its link. Pulling at all times would add
a hop to each step of a small protect at half of the sites.

| Change | Protocol simulation: 10.4 MB from 13 sites at 4 MB/s; the slowest small command | Processes: the one file; the leader's bytes |
|---|---|---|
| Neither | 36.5 s; 32.1 s | 23.2, 21.0, 14.8, 22.0 s; 91 MB |
| Admission | 36.4 s; 2.7 s | 2.7, 1.7 s; 91 MB in the run with one leader |
| Admission and pulls | 20.0 s; 2.7 s | 1.4, 4.1, 3.9, 2.5, 1.5, 1.8, 3.1 s; 54 to 60 MB |

The processes ran at load averages of 100 to 800, and the leader's link varied. With one of 30 Mbit/s, the bulk protects took 25 to 26 s
before, and 19 to 26 s with both changes, the slowest at the highest load, and [18 s on an idle machine](../../docs/performance/protect.md#many-sites-on-slow-links). Virtual time was no help,
since its links have no rate.

Random faults on those narrow links found another collapse, which 16 of 16 seeds showed without either change. Raft repeats its probe of a follower, with 512 KiB of entries, at
each heartbeat until one is answered. That is 2 MB/s for each follower, and the answer waits behind the repetitions. A probe now carries no bulk entries, which
costs a lagging follower one round trip. With that, 64 of 64 seeds converge.

**Slow syncs and long round trips** kept a window of half a second from growing. It now has three times the leader's last sync and its round trip to a majority.
The protocol simulation has 104 commands from 13 sites:

| Window | Syncs of 0.7 s | Of 1.5 s | Round trips of 0.6 s | At 4 MB/s: a small command, on average |
|---|--:|--:|--:|--:|
| No admission | 1.2 s | 2.0 s | 2.5 s | 17.8 s |
| Half a second | 9.8 s | 20.2 s | 11.9 s | 0.7 s |
| Twice the latency of a bulk command without a backlog | 4.6 s | 7.8 s | 4.0 s | 1.5 s |
| Three times a sync and a round trip: **chosen** | 3.8 s | 7.8 s | 3.4 s | 0.7 s |

The third includes the transmission, so it also grows on a slow link. The chosen one misses followers whose disks are slower than the leader's.

## Compaction

A plan of 8,192 small files is about 15 round trips for 2 MB. `compact` now runs eight at a time, and the core's lookups of blobs use
one iterator. After 1% of churn in 200,000 files it took 10.7, 12.3 and 13.8 s on an idle machine, against 35.1 s in the one run
of 6960906 that ended within the benchmark's time limit. Its last step, a backup of all groups at three sites, is unchanged.
