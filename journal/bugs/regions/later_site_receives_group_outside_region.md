# Repair puts fragments outside a confirmed region after a site joins

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. `patients/north` has region north, and `patients` has region union, which contains
north. A site joins north but not union. A holder is destroyed and declared lost.

**Expected.** no fragment outside union, or a refused join.

**Got.** three fragments at the new site. `fsck` exits 0.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** A stripe records one region, and a rule was satisfied by any region inside its own. That containment was
computed from the present sites, so a join could end it.

**Fix.** When a site joins, the durability group finds the collections that have used two regions of which the site is
only in the inner one, and records that the site is not in that region for them. Placement and containment both follow
this, so a containment within a collection is permanent. `fsck` now compares the sites of each copy with the confirmed
rules above it. Refusing the join was rejected: the admission is in another Raft group, and one user could have vetoed
it. Recording all regions in each stripe would have rewritten the stripes at each narrowing.

**Cost.** The exclusion covers all stripes of that collection and region, also those of paths without the outer rule.
It needs federation version 3 at the join; for an earlier one, `fsck` only reports the result.

**Test.** `TestJoinPreservesTheContainmentsOfACollection`, `TestCheckReportsAFragmentOutsideAConfirmedRegion`, and the
script of this name in `test/reproductions`.

**Regression test.** `testRepairAvoidsLaterSite` in `test/regressions`.
