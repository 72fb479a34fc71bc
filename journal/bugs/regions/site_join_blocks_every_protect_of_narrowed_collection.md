# A site that joins stops the protects of a narrowed collection, or lets its region widen

**Found by** an independent test of the core (a model).

**How it showed.** A collection of region valley had only been protected with `--region north`, and a site joined north
alone. Every `protect` and `compact` exited 6. `publish --region north` then exited 0, and fragments went to that site.

**Cause.** A [join's exclusions](later_site_receives_group_outside_region.md) came from the regions of stripes and rules,
which lacked the collection's own. And only the command that replaces a rule checked for stripes, but none was proposed
if the rule had that region already.

**Fix.** A join also compares the site with the collection's region in the last stripe of each region. The activation of
version 3 does the same for the sites that joined earlier. The plan of a narrowing checks for stripes itself.

**Cost.** One more read for each collection and region of a site, at its join and at the activation. Until then, such a
collection saves nothing. One with a rule but no stripe gets no exclusion: `publish --region` may still change its region.

**Tests.** `TestJoinPreservesTheContainmentInACollectionRegionWithoutStripes`, the script of this name in
`test/reproductions/hang`, and `test/reproductions/placement/publish_widens_region_after_site_join.py`.

**Regression test.** `testPublishDoesNotWidenAfterJoin` in `test/regressions`.
