# A saved path whose parent has become a link is no longer narrowed

**Found by** an independent test of the fixes of links (a model).

**How it showed.** `data/patients` was saved, and `data` was renamed and replaced by a link. Its narrowing was refused, that of the new
path exited 0, and an earlier version stayed in the wide region.

**Cause.** A regression of [the refusal of paths beneath links](failed_narrowing_through_link_blocks_protect.md), which ignored copies.

**Fix.** A path with a copy is narrowed like a deleted one: its copies move, its rule stays pending, and the command exits 3.

**Tests.** `TestRegions//a_narrowing_beneath_a_link_leaves_no_rule`,
`test/reproductions/placement/saved_path_beneath_link_cannot_be_narrowed.py`.

**Regression test.** `testSavedPathBeneathLinkIsNarrowed` in `test/regressions`.
