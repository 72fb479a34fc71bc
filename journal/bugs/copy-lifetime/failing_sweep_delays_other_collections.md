# A failing sweep delays those of other collections

**Found by** a reading of the code (a model).

**Symptom.** While the sweep of one collection fails, the pruned copies of others are not released.

**Cause.** Each pass took the collection that had been due longest, and ended at its error. That collection stayed the first.

**Fix.** A pass skips the collections that have failed in it.

**Cost.** None. Sweeps still run one at a time, so one that times out delays the others by that timeout.

**Test.** `TestFailingSweepDoesNotDelayOtherCollections`.
