# Evictions stop although a chain of them would make room

**Found by** a review of the documented limits, and then by a seeded simulation of full federations with unequal disk
counts, second stores, nested regions, a failing store and brief outages.

**Got.** With the other fixes of repair in place, 15 of 200 federations kept degraded stripes.

**Cause.** A site that had evicted a group never took an evicted one, and an eviction whose own targets were full was
given up. A failing store with room hid the need to evict.

**Fix.** Evicting sites are ordered, and a group may go to any later one, which still rules out cycles. The order is
cleared whenever repair has progressed. From the third scan on, an eviction may wait for others, up to two deep. That
left 6 of 400. Repeating a failed eviction at another target left 5: where the failing store was the only target, every
group was tried there in turn. A store at which three groups have failed therefore gets no evictions for 15 minutes,
which left 3. Two of those had been admitted wrongly, because the worst pair of losses was not the largest of any one
kind of stripe; the admission now also checks the sites that two kinds share.

Seeds 142 and 253 then remained of 400. Both had a legal target: a site with two stores whose pledge was full. Only the
store with enough disks was searched for groups to evict, and those had nowhere to go, while the other store's had. If the
pledge is the limit, all running stores of the site are now searched. All of 1,500 seeds are repaired
(`-seed-count 1500`).

**Limit.** Repair never re-encodes, so a stripe that 35c7da3 wrote too wide, or whose sites have lowered their pledges,
may have no legal target.

**Test.** `TestEveryAcceptedStripeIsRepaired` and `TestEvictionsFromAnotherStoreFreeTheSitesPledge`.
