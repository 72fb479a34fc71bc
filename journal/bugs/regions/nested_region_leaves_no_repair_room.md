# Writes in a wide region use the repair room of a region inside it

**Found by** an independent test of the core (a model).

**Trigger.** plain use, then two site losses. Eight sites with equal pledges are in valley, six of them also in
north. Protect in north until exit code 6, then in valley until exit code 6. Destroy two sites of north, and `site
declare-lost` them.

**Expected.** both regions have two spare sites, so every accepted write is repaired, or the writes in valley are
refused earlier.

**Got.** 23 or 24 of 28 stripes stay degraded (by_margin [0, 24, 4] and [1, 22, 5]), with nothing pending. The four
survivors of north are full, and the other two sites are two thirds empty. `status` had no warning before the loss.

**Runs.** 2 of 2; 1 of 1 control (the same federation filled in valley only) passed.

**Cause.** The check of the room for repair knew only the bytes of each site, and assumed that all of them may move to
any site of the region of the new stripe.

**Fix.** Under version 3 the header sums the group sizes by regions and layout. For each distinct set of legal sites,
a second check removes the two largest, and requires of the n smallest others, for every n, that they hold the groups
for which no other site is left. That is a subset of the conditions for a feasible flow; a flow for every pair of lost
sites would cost too much in the state machine. A write is refused only if it adds to a violated condition, and the
planner first tries narrower layouts.

The activation counts 4,096 earlier stripes, and each reservation as many again, so that no entry scans all.

**Cost.** A wide region uses narrower stripes, or refuses writes, once a region inside it is full. Regions that only
overlap are checked for the losses inside each, not for every pair of sites.

**Test.** `TestWideRegionLeavesTheRoomOfARegionInsideIt`, `TestEveryAcceptedStripeIsRepaired`, and
`test/reproductions/hang/nested_region_leaves_no_repair_room.py`.
