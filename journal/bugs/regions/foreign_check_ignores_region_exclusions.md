# `protect PROJECT: --region` refuses another owner's legal copy after a site joins

**Found by** an independent test of the core (a model), and then reproduced.

**How it showed.** A copy was in `north`, inside `union`. A site joined only `north`, and so was excluded for that collection.
The owner's `protect PROJECT: --region union` exited 0, and a manager's 6.

**Cause.** The client compared the regions of the directory, which lacks the exclusions.

**Fix.** The [core's check](../stores-and-repair/foreign_check_ignores_wider_stripes.md) also returns the collection's regions that are inside the
requested one.

**Tests.** `TestProjectProtectAcceptsForeignCopyInRegionThatExcludesALaterSite`,
`test/reproductions/wrong/foreign_check_ignores_region_exclusions.py`.

**Regression test.** `testForeignCopyIsInsideOuterRegion` in `test/regressions`.
