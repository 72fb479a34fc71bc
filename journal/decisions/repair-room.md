# Room to repair at legal sites

## The problem

With six sites of 320 MiB and eight of 16 MiB, the loss of a large site left stripes degraded for good at
16% use. Each stripe was ten groups wide and spanned all six large sites, so only the small ones were legal
targets. Admission had counted the large sites' free space as the reserve.

## Options

| Option | Outcome |
|---|---|
| Make room by moving groups off the small sites | Cannot help here: those stripes span every large site too |
| Count in the state machine only room at sites that share few stripes with the lost one | The counters are of stripes, not bytes, and it would refuse every write in a region of four or five sites. Not built |
| Choose the width from the pledges | Chosen |

With w positions, and no site holding two, each position can hold T bytes if the sum of min(pledge, T) over
the sites reaches wT. The planner evaluates that without the two largest sites, and takes the widest w whose
payload (w - 2)T is within 90% of the best. Equal pledges give the same widths as before. Planning is
outside the state machine, so this needs no federation version.

## Figures

`go test ./internal/state/repair -run Uneven -v` runs the real state machine, planner and scheduler on 14
sites. Each cell is the stripes that stay degraded, of those saved, after the largest one or two sites are
lost, in a region filled to a share of what it accepts.

| Pledges | Filled | Before: one lost | Two lost | After: one lost | Two lost |
|---|--:|--:|--:|--:|--:|
| Equal | 100% | 0 of 681 | 11 | 0 of 681 | 11 |
| Six large | 25% | 0 of 44 | 21 | 0 of 39 | 0 |
| Six large | 75% | 54 of 132 | 56 | 0 of 117 | 0 |
| Six large | 100% | 54 of 177 | 56 | 0 of 156 | 4 |
| Ten large | 75% | 241 of 348 | 320 | 0 of 327 | 0 |
| Ten large | 100% | 363 of 465 | 443 | 0 of 436 | 10 |
| 640 down to 32 MiB | 75% | 58 of 232 | 173 | 0 of 217 | 13 |
| 640 down to 32 MiB | 100% | 285 of 310 | 293 | 0 of 290 | 143 |

The cost is up to 12% of the accepted bytes. Stripes that were already written too wide stay as they are.

`TestLossOfALargeSiteIsRepairedWithUnevenPledges` loses one of five sites of 64 MiB beside two of 1 MiB, on real
processes. On 35c7da3, 8 of its 14 stripes stay degraded; now none does.

## Evictions

After a double loss, some lost groups had only full legal sites, while sites that already held a group of
their stripe had room. The scheduler now copies a group of a healthy stripe from such a full site to one with
room. That is the copy that a drain uses: the old group stays until the new one is acknowledged, the windows
and budgets apply, and there is no new command or federation version.

- Only a repeated scan evicts, so the first attempt at a rebuild with a target never waits for an eviction.
- The rebuild waits while enough bytes are leaving one of its legal sites. That is read from `releasing_bytes`,
  so a new leader needs no state. A site therefore frees about one group's room at a time.
- A cursor per store considers each group once per scan, so failing copies cannot hold a scan forever.
- A site that has evicted takes no evicted group until a site, disk or pledge changes, or the number of stripes
  falls. Without that rule, groups of mixed sizes move back and forth between sites that each free too little:
  `TestEvictionsOfMixedSizesTerminate` then reaches its limit of passes. The price is that one of its regions
  keeps one stripe degraded that further moves would have repaired.
- Not built: planning all evictions for a group before starting one. It would avoid useless copies, but the
  set can exceed a window and a batch when small groups make room for a large one.

The lower bound holds for any placement: a site holds at most one group of each stripe, within its pledge.
Two sites are lost in each row.

| Pledges | Filled | Degraded before | After | Missing groups before | After | Lower bound | Evicted |
|---|--:|--:|--:|--:|--:|--:|--:|
| Equal | 100% | 11 of 681 | 6 | 11 | 6 | 6 | 5 |
| Six large | 100% | 4 of 156 | 0 | 4 | 0 | 0 | 4 |
| Ten large | 100% | 10 of 436 | 4 | 10 | 4 | 4 | 6 |
| One very large | 100% | 7 of 340 | 4 | 7 | 4 | 4 | 3 |
| 640 down to 32 MiB | 75% | 13 of 217 | 0 | 13 | 0 | 0 | 13 |
| 640 down to 32 MiB | 100% | 143 of 290 | 143 | 224 | 223 | 223 | 1 |
| Equal, 0.5 to 64 MiB stripes, 4 seeds | 100% | 10 of 725 | 1 | 10 | 1 | 0 | 84 |
| 640 down to 32 MiB, the same | 100% | 49 of 311 | 44 | 78 | 67 | 47 | 187 |

With stripes of one size, evictions reach the bound. The guess that they would repair most of the 143 was
wrong: those groups fit nowhere, because admission counts free bytes at sites that cannot hold a second group
of a stripe. The next section adds a stricter admission. 80 of the 143 have no margin, although fewer groups
are missing than there are stripes, because both groups of a stripe are rebuilt together while room lasts.
With mixed sizes the bound is not known to be tight, and many evictions free too little to be of use.

Nothing is evicted from a store with too few disks that do not report themselves full.

## Admission

A site holds one group of a stripe, so the bound that chooses the width also bounds the bytes: stripes of
width w fit on the survivors if and only if their size is at most wT. `CheckRepairRoom` requires that of all
bytes in the region, without its two largest sites. It needs only the site counters, because a narrower stripe
has more legal sites and can be counted at the greatest width. The planner applies it under every version, and
the state machine from version 2.

| Option | Verdict |
|---|---|
| Count the bytes of each width in the state | Exact also after pledges change, but the stripes of version 1 would need a migration. Not built |
| Take the greatest width from the counters of shared stripes | A region whose old stripes are too wide would refuse every write, which repairs none of them. Not built |
| Require two losses everywhere | Five sites of 64 MiB would accept almost nothing once two of 1 MiB had joined. Spares below a tenth of the fourth largest site now count as absent |
| No slack | The lower bounds of 4 to 6 groups above are free bytes that fit no group. Each site sets aside 2%, or one group |

Full regions, two sites lost:

| Pledges | Degraded before | After |
|---|--:|--:|
| Equal | 6 of 681 | 0 of 667 |
| Six large | 0 of 156 | 0 of 151 |
| Ten large | 4 of 436 | 0 of 427 |
| One very large | 4 of 340 | 0 of 333 |
| 640 down to 32 MiB | 143 of 290 | 0 of 232 |

The guess that single evictions would not reach the bound, and that chains of them would be needed, was wrong
in all of 120 full regions of 6 to 14 random pledges, and in 9 with stripes of mixed sizes. That is evidence and
no proof: with groups over 2% of a pledge, mixed sizes can fragment the free bytes.

A drain now evicts as a rebuild does. Stripes that were written too wide, by 35c7da3 or before pledges were
lowered, still depend on the room that happens to be free.

The site counters do not separate regions. A region that overlaps a wider one is charged for the wider one's
bytes too, so with uneven pledges it refuses writes earlier than it must.

## Whole groups

Admission added up the sizes of a site's disks, but a group needs nine of them. After two large disks were added to full
stores, writes took the room of repair. From version 4, a store's room is the bound above, applied to the free bytes of its
disks with one position for each fragment.

`TestFullStoresWithAddedDisksStayRepairable` fills 14 sites of 20 disks, adds disks, fills them again and loses two sites:

| Added | Degraded, by disk sizes | By free bytes on distinct disks | By whole fragments on distinct disks |
|---|--:|--:|--:|
| 2 of twice the size | 90 of 100 | 18 of 87 | 0 of 86 |
| 4 of twice the size | 93 of 114 | 28 of 94 | 0 of 93 |
| 10 of equal size | 14 of 125 | 14 of 125 | 0 of 123 |

The guess that the slack of 2% covers each disk's remainder was wrong for disks of 32 fragments.

The bound is only true if the planner reaches it. Choosing the least full disks does not: it uses up small empty disks
together, although each is needed to complete groups on the large ones. A disk whose room reaches the bound now comes first.

The site counters do not separate local codes, so all room is counted at the widest one in use. With very uneven disks, that
refuses writes that a narrower code could still place. Rebalancing inside a store is not built.
