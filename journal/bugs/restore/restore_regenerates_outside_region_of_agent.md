# After a restore without a replica, repair writes narrowed data outside its region

**Found by** an independent test of the fixes (a model).

**How it showed.** `publish --region` had deleted a wide stripe. An earlier backup was restored, and no replica survived.
The agent registered the narrow region again, and then regenerated the wide stripe at sites outside it.
`protect PATH --region` had the same effect.

**Cause.** The [scheduler's check](restore_regenerates_narrowed_data_outside_region.md) knows only the rules that a
restore has taken from a replica. The agent, which knows the others, regenerated any stripe.

**Fix.** The agent refuses to regenerate a stripe from before a restore if its region is wider than the collection's, or
than a narrowing that the agent confirmed before that restore. A check in the scheduler would race with the agent's
return. Allowing targets inside the region would not do, because repair could then decode the other groups from them.

**Cost.** The agent does not compare paths, since an item names only the first path of its content. Until the owner
repeats each `protect --region`, repair decodes all such stripes of the collection, and one with too few groups for that
needs `protect`.

**Tests.** `TestNoRegenerationOfARestoredStripeThatWasNarrowed`,
`test/reproductions/placement/restore_regenerates_outside_region_of_agent.py`, and
`restore_regenerates_path_outside_region_of_agent.py` beside it.

**Regression test.** `testRepairKeepsToRestoredPathRegion` and `testRepairKeepsToRestoredCollectionRegion` in `test/regressions`.
