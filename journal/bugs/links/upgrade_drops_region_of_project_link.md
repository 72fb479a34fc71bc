# A link that cbb6760 narrowed through its project passes on no region

**Found by** an independent test of the link fixes (a model).

**How it showed.** After the upgrade the link was pointed at another directory, which a protect stored outside the
region.

**Cause.** A regression of [the fix for traversal rules](upgrade_stops_saving_directory_behind_alias.md). A project's
narrowing restricts the link and each file, but not the directory, so its rule was taken for that of a traversed link.

**Fix.** A traversal rule also needs a present or saved version of a restricted link that passes through this one.

**Cost.** If no present link does, the protect lists the collection's copies.

**Suspected** (from reading the code). If the project had both the link and another that passes through it, cbb6760
stored the same rules as for that other link alone.
One run of that case kept the region; the reason was not examined.

**Tests.** `TestRegions//an_earlier_release's_rule_on_a_project's_link_passes_on_its_region`,
`test/reproductions/placement/upgrade_drops_region_of_project_link.py`.

**Regression test.** `testProjectLinkKeepsItsRegion` in `test/regressions`.
