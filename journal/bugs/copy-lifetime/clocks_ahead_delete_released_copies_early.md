# Released copies are deleted early when most voters' clocks step forward

**Found by** a review (a model).

**How it showed.** With all clocks five years ahead, a copy was deleted minutes after its release.

**Cause.** Deletions and sweeps compared their dates only with the voters' time.

**Fix.** Each core compares that time with its monotonic clock. For one retention period after a step of a minute or more, it deletes only what is
due without the step, and sweeps no collection that the step has made due.

**Cost.** A correction of clocks that were behind delays deletions by up to one retention period. Each core saves its samples every 30 s. It cannot
measure its own downtime, so that counts as a step: a leader that was down for a day deletes a day late, until it has run for one retention period.

**A core that first started after the step** had no sample, and deleted early if it led. It now asks the voters for their samples, and continues the
longest history, which has the least downtime. It deletes nothing until one has sent a history, or a majority has none. A replicated count of elapsed
time would have needed periodic log entries. Deleting nothing in a core's first retention period would have delayed every deletion after an upgrade.
The cost is one optional RPC, and that voter's downtime as a delay. `TestCoreThatFirstStartsAfterAClockStepMeasuresIt` fails without it.

**Remainder.** A step is unknown if no voter that answers has seen it: it preceded the upgrade of all, or a restore on new machines.
`TestCoreWithoutAClockHistoryAdoptsTheLongest` asserts that limit.

**Tests.** `TestNothingIsDeletedBecauseTheClocksHaveSteppedForward`, `TestClockStepCountsForOneRetentionPeriod`, `TestCoreThatRestartsAfterAClockStepMeasuresIt`, `TestWrongClocks`.
