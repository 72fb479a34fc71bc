# `site away` uses up the store's grace period, even if the store keeps running

**Found by** an independent test of stores and repair (a model).

**Trigger.** plain use. A site is away for longer than the grace period, and resumes. Its store then stops briefly.

**Expected.** nothing moves before the grace period (45 s) ends.

**Got.** its groups are rebuilt elsewhere within 25 s (4 to 7 s when measured), whether the store was stopped or
running during the window. A `site resume` at an unlucky moment moved a group without any fault (seen once).

**Runs.** 2 of 2, and 3 of 3 of an earlier form; 1 of 1 control passed.

**Probable cause.** two; the core's log confirms the second. internal/state/durability/readability.go:21 records
downtime inside a window as an outage. internal/network/coreclient/connection.go:89 sends an away site's heartbeats
to other cores, so its own core (`markSilentStores`, internal/server/core/durabilityservice/controller.go:121) marks
the running store down every 10 s, and each mark adds 10 s.

**Same mistake elsewhere.** any store that reaches only other sites' cores accumulates such outages (inferred). See
running_store_declared_lost_while_away.

**Status: open.** No fix has been tried yet. Suggested: record no outage while the site is away; send heartbeats to
the own core first, or forward them.

**Test.** `test/reproductions/other/announced_absence_uses_up_store_grace.py`, an expected failure.
