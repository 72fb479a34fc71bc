# A site that joins stops a collection's protects, if its region has a rule but no stripe

**Found by** an independent test of the fix of
[site_join_blocks_every_protect_of_narrowed_collection](site_join_blocks_every_protect_of_narrowed_collection.md) (a model).

**How it showed.** A collection of valley had the rule union, and all its stripes in north. A site joined union alone.
Every `protect` exited 6.

**Cause.** The join looked for the collection's own region only in the stripes of the joined region.

**Fix.** It looks in the last stripe of every region that the collection has used, and preserves each containment in those.

**Still open** for a join before version 3, since no stripe records that containment. Excluding the site whether or not
the containment holds was built, and passed this case at the activation. It was withdrawn because, by reading, the site can
stay in a region inside the excluded one, which breaks that containment instead.

**Tests.** `TestJoinPreservesTheContainmentOfARuleWithoutStripes`, the script of this name in `test/reproductions/hang`,
and `TestLimitJoinBeforeVersion3NeedsANarrowingToTheRegionOfTheStripes`.
