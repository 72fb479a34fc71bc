# Each brief site outage restarts the grace period of a dead store

**Found by** an independent test of stores and repair (a model).

**Trigger.** ordinary faults. A store dies. Its site is cut off for about 12 s once per grace period (by default,
one short outage a day).

**Expected.** the store's groups are rebuilt once it has been down for the grace period.

**Got.** nothing is rebuilt after three grace periods (135 s against 45 s); the stripe stays at margin 1. Without
the site outages it is rebuilt on time.

**Runs.** 3 of 3; 1 of 1 control passed.

**Cause.** The outage of a store was measured from the last change of the state of its site, in order to omit
announced absences. The 15 minutes of a stripe without margin restarted in the same way.

**Fix.** Under version 3 only the end of an announced absence moves `down_since_ns`, and the policy measures from
that. The site table also keeps the outages of each site, which add up towards the 15 minutes.

**Cost.** It needs federation version 3.

**Test.** `TestSiteOutagesDoNotPostponeTheRepairOfADeadStore`, `TestBriefReturnsDoNotPostponeAStripeWithoutMargin`,
and `test/reproductions/hang/site_outage_restarts_grace_of_dead_store.py`.
