# One region that accepts no write stops the compaction of a collection's other regions

**Found by** an independent test of the core (a model).

**Trigger.** A region of four sites loses one. Released data stays in the stripes of a healthy region too.

**Cause.** A run ended at its first refused plan, and each run began with the same plan.

**Fix.** The agent limits the sources of that region, finally to none, and goes on; it reports the refusal at the end.
Skipping single stripes was rejected, since a run skips at most 1,024 and reads each first. A key that cannot be
opened still ends a run.

**Test.** `TestCompactionLeavesOutARegionThatHasRefused`, `TestRefusedPlansShrinkUntilTheirRegionIsLeftOut`, and the
script of this name in `test/reproductions`.
