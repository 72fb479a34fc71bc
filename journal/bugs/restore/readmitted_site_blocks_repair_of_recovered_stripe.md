# A site that is admitted again with other regions blocks the repairs of a recovered stripe

**Found by** the author of the recovery at later sites (a model), from reading.

**How it showed.** A restore recovered a stripe with a group at a site that the backup lacked. The site was admitted
again without the stripe's region, and its group was never rebuilt, although a legal site had room.

**Cause.** No other site's regions ever change, so `placement.Validate` checked the region of every group. It refused
each repair of the stripe, even the one that would have replaced that group.

**Fix.** From version 3 on, a repair checks the region of its targets only. The admission marks the groups that the site
may no longer hold as damaged, so that repair rebuilds them elsewhere and the site deletes them. The planner no longer
offers that site for the rebuild.

A group without which the stripe cannot be decoded is not marked, since that would lose the stripe. It stays until a
compaction or a `protect` replaces the stripe, and `fsck` reports it. Refusing the admission would have needed the
durability state in the access group. [A move has since replaced the mark](../regions/needed_group_stays_outside_region.md).

**Tests.** `TestGroupAtASiteThatIsReadmittedOutsideItsRegionIsRebuiltElsewhere`, and
`test/reproductions/placement/readmitted_site_blocks_repair_of_recovered_stripe.py`.

**Regression test.** `TestGroupOfAReadmittedSiteIsRebuilt` in `test/regressions`.
