# With one link cut, `site away` was accepted for a stripe without margin

**Found by** an independent test of the core (a model).

**How it showed.** A site could not reach the leader of `durability`, and the stores of two other sites of a stripe
stopped. Its `site away` exited 0, and the file was unreadable during the absence.

**Cause.** `BookAbsence` listed the unrepaired sites from the local replica, however old.

**Fix.** It waits for a linearizable read. After 5 s without one, the client tries another core.

**Test.** `TestSiteTableOfABookingNeedsTheLeaderOfDurability`.

**Regression test.** `testStaleCoreRefusesThirdAbsence` in `test/regressions`.
