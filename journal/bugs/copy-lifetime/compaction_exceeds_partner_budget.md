# A compaction exceeds the repair budgets of partner sites

**Found by** a review of the code (a model), and then reproduced.

**How it showed.** Sites with a budget of 4 Mbit/s each received 23 Mbit/s during `compact`.

**Cause.** The agent waited only for its own site's budget.

**Fix.** It also paces its reads and writes by the lowest budget among the sites of each stripe, and reports progress
while it waits.

**Sibling.** With 4 Mbit/s at the owner's site, `compact` of 32 MiB exited 4, "no progress for 1m0s". The wait for that
budget now reports progress too. Only a run of several minutes shows it, so it has no test.

**Concurrent compactions.** That pacing is per compaction: four at once sent 15 Mbit/s to a site with a budget of 8. From
version 3 the agent also draws on the token bucket at each partner's core. Other sites may reserve it only 200 ms ahead,
or any agent could stop a site's repairs. Pacing at the stores was rejected, because an upload takes it for a slow store.

**Cost.** `compact` and narrowings take as long as that budget requires, and one call to each partner per MiB.

**Tests.** `TestCompactionKeepsToTheLowestBudgetOfItsSites`,
`TestPartnersShareTheBudgetAndCannotReserveItAhead`, `TestCompactionDrawsOnTheBudgetOfEachSiteThatItUses`, and in
`test/reproductions/other`, `compaction_exceeds_partner_budget.py` and `concurrent_compactions_exceed_partner_budget.py`.
