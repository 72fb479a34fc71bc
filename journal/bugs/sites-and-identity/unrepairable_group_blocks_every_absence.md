# Groups without a target in one region blocked `site away` for unrelated sites

**Found by** an independent test of placement and repair (a model).

**Symptom.** Two stores of a region of four sites were lost, so their groups had no target. A site outside the region,
without any fragment, could not book a window. cbb6760 accepts it.

**Cause.** The fix of absence_ignores_unrepaired_sites.md counted every site with an unrepaired group.

**Fix.** A store counts only if it shares a stripe with a store of the site that books. A site that shares stripes
with both lost stores is still refused, because its absence could make them unreadable.

**Test.** `TestUnrepairedSitesShareAStripeWithTheBookingSite`, and
`test/reproductions/other/unrepairable_group_blocks_every_absence.py`.

**Regression test.** `testUnrelatedLossPermitsAbsence` in `test/regressions`.
