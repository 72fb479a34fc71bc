# After a restore, repair writes narrowed data outside its region again

**Found by** an independent test of the operator's tools (a model).

**How it showed.** A narrowing had deleted a wide stripe. A restore of an earlier backup referenced that stripe again, and
carried the narrowing over. Repair then regenerated the stripe from the originals, at three sites outside the region.

**Cause.** Repair knew only the region that the stripe records.

**Fix.** For a stripe from before a restore, the scheduler looks up its items' paths in the rules that the restore has
carried over, and uses only sites of those regions. A rule of an unrelated region does not count, because such a stripe
rightly keeps a shared blob for other paths.

**Cost.** Such a stripe stays degraded if the region has too few sites, until `protect --region` replaces it.

**Duplicates, found by reading.** An item names only the path from which its content was first saved, so the first fix
missed a narrowed duplicate. The scheduler also follows the copies beneath each rule to their stripes. On real processes that
was not enough, since the restore moves such a copy to a recovered stripe, so it matches their hashes too. Past 131,072
copies it binds every wider stripe of the collection, which can delay the repair of files that were never narrowed.

**Tests.** `TestRestoredRuleBindsTheStripeOfADuplicate`,
`test/reproductions/placement/restore_regenerates_narrowed_data_outside_region.py`, and
`restore_regenerates_narrowed_duplicate_outside_region.py` beside it.

**Regression test.** `testRepairKeepsToRestoredPathRegion` and `testRepairKeepsToRegionOfDuplicate` in `test/regressions`.
