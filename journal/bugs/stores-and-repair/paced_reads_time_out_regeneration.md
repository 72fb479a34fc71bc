# A regeneration timed out on stores that waited for their repair budgets

**Found by** an independent test of placement and repair (a model).

**Symptom.** With budgets of 2 Mbit/s and 40% of the originals deleted, a regeneration failed with "sent nothing for
10s". Its bytes were discarded, and decoding completed the repair.

**Cause.** The fix of regeneration_exceeds_source_budget.md made stores pace these reads, but kept the timeout and the
hedging of a fetch. Each hedge drew on the same budgets and lengthened the waits.

**Fix.** The reads have the idle timeout of a store's repair, for the lowest budget among the sources. They are hedged
only after 20 s of silence; without any hedge, one hung store would stall the regeneration.

**Cost.** A hung source delays a regeneration by 20 s, and one with a low budget is no longer decoded around. The target
still falls back to decoding if the agent sends nothing within the target's own idle timeout.

**Test.** `TestPacedReadHedgesOnlyALongSilence`, and `test/reproductions/other/paced_reads_time_out_regeneration.py`.

**Regression test.** `TestRegenerationKeepsToTheBudgetsOfItsSources` in `test/regressions`.
