# A restore that lacks a later site drops a collection's confirmed region

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Every site of a backup was in valley and in north. A site joined only valley, and the owner narrowed a
collection to north. After the restore it had region valley again. Once the site was admitted again, repair moved a
group of a new copy there.

**Cause.** The restore and the agent kept the backup's region if it was inside the later one, judged by the backup's
sites, for which both were equal.

**Fix.** Of two equal regions, both keep the later one. The agent also repeats the narrowing of a path to a region that
equals the collection's.

**Tests.** `TestRestoreKeepsTheLaterOfTwoRegionsWithEqualSites` in two packages, and
`test/reproductions/placement/restore_without_later_site_widens_region.py`.

**Regression test.** `testRestoreKeepsLaterOfEqualRegions` in `test/regressions`.
