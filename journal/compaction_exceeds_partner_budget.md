# A compaction exceeds the repair budgets of partner sites

**Found by** a review of the code (a model), and then reproduced.

**How it showed.** Sites with a budget of 4 Mbit/s each received 23 Mbit/s during `compact`.

**Cause.** The agent waited only for its own site's budget.

**Fix.** It also paces its reads and writes by the lowest budget among the sites of each stripe, and reports progress
while it waits.

**Sibling.** With 4 Mbit/s at the owner's site, `compact` of 32 MiB exited 4, "no progress for 1m0s". The wait for that
budget now reports progress too. Only a run of several minutes shows it, so it has no test.

**Cost.** `compact` and narrowings take as long as that budget requires. The pacing is per compaction, so concurrent
compactions and repairs can together still exceed a partner's budget.

**Tests.** `TestCompactionKeepsToTheLowestBudgetOfItsSites`,
`test/reproductions/other/compaction_exceeds_partner_budget.py`.
