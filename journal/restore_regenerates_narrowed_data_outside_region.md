# After a restore, repair writes narrowed data outside its region again

**Found by** an independent test of the operator's tools (a model).

**How it showed.** A narrowing had deleted a wide stripe. A restore of an earlier backup referenced that stripe again, and
carried the narrowing over. Repair then regenerated the stripe from the originals, at three sites outside the region.

**Cause.** Repair knew only the region that the stripe records.

**Fix.** For a stripe from before a restore, the scheduler looks up its items' paths in the rules that the restore has
carried over, and uses only sites of those regions. A rule of an unrelated region does not count, because such a stripe
rightly keeps a shared blob for other paths.

**Cost.** Such a stripe stays degraded if the region has too few sites, until `protect --region` replaces it.

**Still open, from reading.** An item names only the path from which its content was first saved, so a narrowed duplicate
of another path's content is missed. No index leads from a blob to its paths. Refusing every wider stripe of the
collection would stop the repair of files that were never narrowed.

**Tests.** `TestRepairKeepsToARegionThatARestoreHasCarriedOver`,
`test/reproductions/placement/restore_regenerates_narrowed_data_outside_region.py`.
