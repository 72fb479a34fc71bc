# Regeneration reads from a partner at several times its repair budget

**Found by** an independent test of the core (a model).

**Trigger.** an owner has deleted 40% of its protected originals. A partner has `site set --repair-mbit 2`. Another
site is destroyed and declared lost.

**Expected.** the partner sends at most 2 Mbit/s on average.

**Got.** it sent 18 and 21 MB within 16 s of the site's loss, of which the first 10 s precede the declaration: over
20 Mbit/s while the repair ran. The rate depends only on the budget of the owner's site (250 Mbit/s), so a large
repair saturates a slow partner's uplink throughout.

**Runs.** 2 of 2; 1 of 1 control (the agent is stopped, so the stores decode) passed at 2 Mbit/s.

**Cause.** A store paced only the reads of other stores, and the agent read the remainder as an ordinary reader.

**Fix.** The agent marks those reads, and the store paces them. A paced read may be hedged, so the agent also charges
the additional bytes to its own site.

**Cost.** A regeneration with a remainder runs at the budgets of its sources. Compaction still takes only the budget
of the site of its agent.

**Test.** `TestReadForARegenerationTakesTheRepairBudget`, and
`test/reproductions/other/regeneration_exceeds_source_budget.py`.

**Regression test.** `TestRegenerationKeepsToTheBudgetsOfItsSources` in `test/regressions`.
