# `site away` uses up the store's grace period, even if the store keeps running

**Found by** an independent test of stores and repair (a model).

**Trigger.** plain use. A site is away for longer than the grace period, and resumes. Its store then stops briefly.

**Expected.** nothing moves before the grace period (45 s) ends.

**Got.** its groups are rebuilt elsewhere within 25 s (4 to 7 s when measured), whether the store was stopped or
running during the window. A `site resume` at an unlucky moment moved a group without any fault (seen once).

**Runs.** 2 of 2, and 3 of 3 of an earlier form; 1 of 1 control passed.

**Cause.** Downtime inside a window was recorded as an outage. Also, the store of an absent site reports to other
cores, so its own core marked it down every 10 s.

**Fix.** Under version 3 no outage is recorded while the site is away. Every core records the heartbeats that it
receives, and a core asks the others before it marks a store down. Preferring the own core during a window was
rejected: it would not cover a store that cannot reach that core.

**Cost.** While another core is silent, a dead store is marked down up to 2 s later.

**Test.** `TestAnnouncedAbsenceDoesNotCountAsDowntimeOfAStore`, `TestStoreThatReportsToAnotherCoreIsNotMarkedDown`,
and `test/reproductions/other/announced_absence_uses_up_store_grace.py`.
