# Released copies are deleted early when most voters' clocks step forward

**Found by** a review (a model).

**How it showed.** With all clocks five years ahead, a copy was deleted minutes after its release.

**Cause.** Deletions and sweeps compared their dates only with the voters' time.

**Fix.** Each core compares that time with its monotonic clock. For one retention period after a step of a minute or more, it deletes only what is
due without the step, and sweeps no collection that the step has made due.

**Cost.** A correction of clocks that were behind delays deletions by up to one retention period. The samples are in memory, so a leader that has
started after the step still deletes early. That needs a replicated count of elapsed time.

**Tests.** `TestNothingIsDeletedBecauseTheClocksHaveSteppedForward`, `TestClockStepCountsForOneRetentionPeriod`, `TestWrongClocks`.
