# One stripe that cannot be repaired stops all rebalancing

**Found by** a review of the code (a model), and reproduced with the scheduler's fixture.

**How it showed.** After three of 14 sites were lost, disks that were added to another site got no moved fragment.

**Cause.** Rebalancing waited until no bytes remained to be repaired, which never happens for a stripe without a target or beyond the tolerance.

**Fix.** It also runs once the remaining bytes and the failures have not changed for an hour. It then moves no group to a site that has had to evict
or whose repairs are paused, since the waiting stripe may need that room.

**Cost.** The hour starts again with each new leader, and with each change of the remaining bytes.

**Test.** `TestRebalancingResumesBesideStripesThatCannotBeRepaired`.
