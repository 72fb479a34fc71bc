# Rebalancing

**Problem.** A new disk or site got no existing data. Being the emptiest, it took part in every write instead: a 101st disk got 643 of
643 groups, and an old one 50.

**Moves.** Rebalancing is the scheduler's last scan, and proposes ordinary local repairs and copies, so `Apply` and the
stores are unchanged. A move must close a gap of over 4% and over eight of its own units. It then lowers the variance, so moves cannot
cycle. The scan decides from the group index, and loads only the manifests of candidates. One that finds no legal move backs off to six hours.

Planning moves inside each store, without the log, was rejected: the manifest names the disks, and adoption would have to race with repair.

**Writes.** Weighted random placement would have changed every choice of the planner. Instead, only a disk or site that is
far below the median sits out writes at random, down to 1.7 times its peers' share.

**What failed.** The first version also let a disk sit out repairs. `TestFullStoresWithAddedDisksStayRepairable` then left 9 of 86
stripes degraded: a group that skips a large new disk wastes room that admission had counted on. Now only a new stripe may
do that, since admission follows it, and only while the store has room. For the same reason, no fragment moves from a disk whose free
bytes no group could use to one with fewer.

**Limits.** A segment of a scan waits at its first blocked stripe, so one site's limit would have slowed every site's local repair. Limited sites have a scan of
their own. A paused site is skipped rather than awaited. Pauses expire, because a forgotten one costs redundancy.

**Stores of one site.** A group moves to an emptier store by the copy that `disk remove` already used, if its site has pledge for both
copies and the target keeps a spare disk. The formula for resting gives a share of 0 when one of several is selected, so stores have their own.
On real processes, an added store of three 16 MiB disks took half of its site's 30 groups, but first too many: the source counts a group until it is deleted, and one batch held most of
its data. Each reversal narrows the gap by 16 groups, and a batch is at most a second of the rate limit.

**Under faults.** Rebalancing waits for a minute without a change, so the random campaign never reached it, and it got a scenario. The checker could simply have permitted
every move inside a site. It instead requires the manifests to show the target emptier by 1% of its file system, which no disk of the other runs can reach.
The scenario of the power-loss test twice saw no move: with a retention of 2 s, compaction had emptied the fullest site within that minute. It now saves 16 collections.

**Not done.** A moved fragment is read with its whole group, which is eight times the bytes.
