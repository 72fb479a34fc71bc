# Released copies are deleted early when most voters' clocks step forward

**Found by** a review (a model).

**How it showed.** With all clocks five years ahead, a copy was deleted minutes after its release.

**Cause.** Deletions and sweeps compared their dates only with the voters' time.

**Fix.** Each core compares that time with its monotonic clock. For one retention period after a step of a minute or more, it deletes only what is
due without the step, and sweeps no collection that the step has made due.

**Cost.** A correction of clocks that were behind delays deletions by up to one retention period. Each core saves its samples every 30 s. It cannot
measure its own downtime, so that counts as a step: a leader that was down for a day deletes a day late, until it has run for one retention period.

**Remainder.** A core that first starts after the step has no sample, and deletes early if it leads. That needs a replicated count of elapsed time.
`TestCoreThatFirstStartsAfterAClockStepMeasuresIt` is an expected failure.

**Tests.** `TestNothingIsDeletedBecauseTheClocksHaveSteppedForward`, `TestClockStepCountsForOneRetentionPeriod`, `TestCoreThatRestartsAfterAClockStepMeasuresIt`, `TestWrongClocks`.
