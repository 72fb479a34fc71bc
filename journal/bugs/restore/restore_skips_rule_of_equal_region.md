# A restore dropped a confirmed rule if the backup had one of a region with the same sites

**Found by** an independent test of recent fixes (a model).

**How it showed.** All sites were in `valley` and `north`. The backup had a rule for `valley`, and a path was then narrowed to `north`.
After a restore with every replica, a site joined only `valley` and received a group of that path.

**Cause.** `CarryOverRegions` skipped a rule that the backup already implied, so the collection never recorded `north`.

**Fix.** As in `PlanNarrowing`, it skips a rule only if the collection has recorded its region.

**Test.** `TestRestoreTakesTheRuleOfARegionWithEqualSites`.

**Since version 4**, `TestRestoreKeepsANarrowingToARegionWithTheSameSites` replaces the script.
