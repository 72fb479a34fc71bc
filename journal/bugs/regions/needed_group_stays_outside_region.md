# A group stays for good at a site that was admitted again without its region

**Found by** a review of the fixes of restores (a model), and reproduced on real processes.

**How it showed.** Two other stores of a recovered stripe were down during the admission. They returned, and a legal site had
room, but the group stayed outside the region.

**Cause.** The [earlier fix](../restore/readmitted_site_blocks_repair_of_recovered_stripe.md) marked such groups as damaged only at the
admission, and skipped those that their stripes then needed.

**Fix.** The admission marks the site instead, and repair moves its illegal groups as it does those of a draining site.
A move needs no other group and costs no margin. The next change of the directory after the last move clears the mark.
Repeating the old marking would have needed a scan after every return of a store, and could move no needed group.

**Cost.** If the site's store stays down, its groups are rebuilt after the grace period.

**Tests.** `TestGroupOutsideItsRegionMovesOnceATargetHasRoom`, and
`test/reproductions/placement/needed_group_stays_outside_region.py`.

**Regression test.** `TestNeededGroupLeavesAReadmittedSite` in `test/regressions`.
