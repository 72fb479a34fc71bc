# Repair at the links' rate

**Problem.** Repair had a fixed quarter of each link, so a site of 300 TB took 12 to 81 days, and a drain, which had only the
leaving site's uplink, 106. With 13 owners the scheduler reached only 70% of even that budget.

## The rate

| Option | Verdict |
|---|---|
| Half of the link, and all of it without margin | Rejected on paper: 4.1 days at best, and a busy link would lose twice what it does today |
| Yield while any stripe is reserved | Rejected on paper: with 2,000 hourly protects, one always is |
| Queueing delay alone | It reacts only once the link is saturated, and then not within a short job. Kept for traffic that no node sees |
| Measured foreground bytes | Chosen. The serving node counts them, and its core tells the other site's, so clients need no change |

Repair subtracts four times the foreground rate, because a transfer that competes shows only part of its demand. Links below 500
Mbit/s get at most half, since one piece of 1 MiB delays everything behind it. 10% stays free, so three owners' uplinks need 9.85 days.

`BenchmarkMainJobDuringRepair` gave 3.61, 3.44 and 3.38 s, against 2.90, 2.76 and 2.84 s with a fixed quarter. My explanation, from the windows' sizes,
is that five targets had a second of the source's uplink granted in advance, at the idle rate. With at most two pieces waiting at each node it gave 3.03,
3.41 and 3.33 s, against 2.86, 2.93 and 3.36 s, on a busier host. The medians still differ by 0.4 s, so that gain is not established.

The owner's core now yields from a stripe's reservation on, in proportion to its size, so those pieces leave during the reservation's round trip. Two runs, at a machine load of 170 to 490, gave
3.53, 3.44 and 6.89 s against 3.29, 3.00 and 3.89 s, and then 3.48, 3.03 and 2.92 s against 3.74, 2.82 and 3.15 s. At a load of about 100 it gave 3.00, 2.81 and 2.77 s against 2.73, 2.74 and 2.99 s.
Yielding already at `OpenStage` gave 3.19, 2.99 and 2.85 s against
2.97, 2.90 and 3.22 s. That is within the noise, and would also slow repair for each unchanged protect, so it was dropped.

## The scheduler

`BenchmarkSiteRepair`, days for owners at 13, 3 and no sites, one run each. The rooflines at 90% are 2.27, 9.85 and 18.2.

| Change | 13 | 3 | 0 |
|---|--:|--:|--:|
| 90% of each link | 3.51 | 10.35 | 23.5 |
| Also 256 segments, of 8 proposals a turn | 3.33 | 10.46 | 23.7 |
| Also windows of 15 s and at least 4 groups | 2.45 | 10.61 | 22.6 |
| Windows of up to 20 s, and a model that omits the busiest source, as stores do | 2.46 | 10.14 | 19.1 |
| Decoding on idle links keeps its short window (final) | 2.35 | 10.50 | 19.1 |

I expected the segments to explain the gap: 32 of them at 13 owners are a closed queueing network that is 73% busy. They gained
little, because the targets blocked first: a run of stripes has the same three legal ones. Longer windows without more segments
were not tried. The step from 22.6 to 19.1 changes the model too, so it is not all a gain. More decoding helps three owners and hurts
thirteen, since a decode also reads from the owners' uplinks.

A drain took 3.31 days with regeneration, and 2.34 with the longer windows.

**Three owners cannot reach 9 days.** I calculated 8.2 days for decoding beside regeneration, with placements at random. But an owner gets no group of its own third of the stripes, so an
even fill puts it in all the others. A decode omits one of nine sources, and so reads one group from an owner's uplink, which could have
regenerated the lost group instead. The bound is 9.85 days at 90% of the links, and 8.9 at 100%.

"Decode beside busy owners only from idle uplinks, in a longer window" gave 10.50 days again for three owners, 5.25 against 5.24 for six, and 13.2 against 14.5 for one. The next
commit removes it, since it lets several decodes fill each target's link, which `TestLongRepairAlsoDecodesOnIdleLinks` forbids.

## Two failed disks

The store keeps the group, and fetches one of the two lost fragments. That is an eighth of the traffic, but it all
enters one downlink: without originals, 54 TB take 5.6 days there, where 430 TB over 13 links took 3.4 at best. The scheduler still charges a
whole group to the window, because a change would have to be symmetric across the activation.
