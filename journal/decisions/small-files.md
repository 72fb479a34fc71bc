# The cost of small incompressible files

With snapshots and blobs, a `protect` of 100,000 random files of 1 to 16 kB took 7% to 12% longer than on 35c7da3.
The target is 2%. [The last section](#cbb6760-against-35c7da3) has the method and the
current figures. Those below are from the same machine at load averages of 35 to 93, mostly before blobs had a salt.

## Where the time goes

Earlier measurements used the founder as the owner. Its core usually leads the `durability` group, and so sends
every log entry to each other site over the uplink that the upload fills. From another site, the traffic is that of
35c7da3. So the 5% of extra bytes were only one of two causes. The other is this timeline, from three traced runs:

| Step | Milliseconds | On 35c7da3 |
|---|--:|---|
| Open the stage | 40 to 80 | Absent |
| Scan 100,000 files | 100 to 190 | Absent |
| List and examine the first 8,192 files | 150 to 190 | Only listed |
| Commit the last stripe | 250 to 280 | Present, without the replicas' agreement and the blob keys |
| Commit the snapshot | 70 to 100 | Absent |

The three absent steps alone exceed 2% of 9.2 s.

The agent's CPU is 53% capsules, 19% examining, of which a fifth is the retained copy, and 6% sealing. A core spends
half of its time in the commits of stripes, and 38% of that in seeking blob keys that do not exist.

## Options

| Option | Its own result | Decision |
|---|---|---|
| A commit omits the hashes that the stage has replicated | The leader's site sends 1,107 MiB instead of 1,144 to 1,153, in 9.80 to 9.86 s instead of 10.19 to 10.28. 35c7da3: 1,105 MiB, 9.53 to 9.59 s | Kept |
| No queue between the planner and the lanes | Peak of 631 to 852 MiB, median 743, against 787 to 846, median 807; seven runs each. No change in time | Added in a1e94c5 on the strength of one run, and removed in d8107a7 |
| Read an incompressible small file again when it is sealed | Peak of 484 to 510 MiB against 858 to 878. CPU 23.7 to 25.6 s against 21.7 to 23.6. Time 9.71 to 9.90 s against 9.75 to 10.20 | Dropped: it gains no time, and opens every file twice, which a network file system would make slow |
| First stripes of 1,024, 2,048 and 4,096 files | The first byte left 140 ms earlier, and the time was 9.77 s against 9.90; one run each | Dropped: within the noise, for two more stripes in most jobs |
| Learners pull the `durability` log from followers | Not built. It would halve the leader's traffic, but delay every learner's reads | |

An omitted hash is 32 zeros, which the log's compression removes, so the encoding of items did not change. A path can
be staged again with other content between the proposal and `Apply`. The command therefore has a SHA-256 of the
complete items; on a mismatch it is rejected, and the core proposes it in full.

The salt of a blob is in no tree entry. With it, the leader's site sends 1,127 MiB.

## Restore

A first comparison showed 15% more time, but the reader's site stored fragments, and placement differs between
federations. From a site that stores nothing it is 4% to 5%. The lookups of blobs take half of that core's CPU time, 13 µs per
file, but run in parallel. They were not shown to be the cause of the remaining 60 ms.

## cbb6760 against 35c7da3

The target for incompressible data is at most 2% more time than 35c7da3. The input is 100,000 random files of 1 to
16 kB in 200 directories, about 810 MiB in all. The links have 1 Gbit/s and round trips of 30 ms. A 15th site, which stores
no fragments, restores 15,000 of the files to tmpfs through a project with `fetch --source durable`. The two binaries
ran alternately, each time in a new federation, at load averages of 17 to 69. Only exit codes were checked.

| | 35c7da3 | cbb6760 | Change of the median |
|---|---|---|--:|
| `protect`, seconds | 9.16, 9.15, 9.18 | 9.67, 9.68, 9.95 | **+5.7%** |
| `publish` and `protect` | 9.86, 9.86, 9.94 | 10.39, 10.35, 10.80 | **+5.4%** |
| Sent by the owner's site, MiB | 1,040 | 1,043 | +0.3% |
| `protect` at the site that leads the `durability` group | 9.64, 9.56, 9.58 | 10.43, 10.10, 10.02 | **+5.4%** |
| Sent by that site, MiB | 1,104 to 1,106 | 1,127 to 1,128 | +1.9% |
| Restore, the median of three in each federation | 1.51, 1.53, 1.54 | 1.57, 1.59, 1.76 | **+3.9%** |
| Agent's CPU-s | 17.3, 17.2, 18.3 | 23.1, 22.5, 26.1 | +34% |
| CPU-s of all 15 cores | 9.2, 9.8, 10.4 | 50.3, 47.3, 54.9 | 5.1 times |
| Agent's peak MiB | 492, 426, 461 | 887, 890, 819 | +92% |

The extra half second is before the first byte and after the last: `protect` also scans, examines the first stripe's
files, and commits a snapshot.
