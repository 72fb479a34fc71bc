# Each brief site outage restarts the grace period of a dead store

**Found by** an independent test of stores and repair (a model).

**Trigger.** ordinary faults. A store dies. Its site is cut off for about 12 s once per grace period (by default,
one short outage a day).

**Expected.** the store's groups are rebuilt once it has been down for the grace period.

**Got.** nothing is rebuilt after three grace periods (135 s against 45 s); the stripe stays at margin 1. Without
the site outages it is rebuilt on time.

**Runs.** 3 of 3; 1 of 1 control passed.

**Probable cause.** internal/state/repair/policy.go:62 measures from `max(store.DownSinceNs, site.StateSinceNs)`,
and every change of the site's state sets `StateSinceNs`. The store's current outage is not in `store.Outages`, so
the elapsed time is discarded. Inferred from the code.

**Same mistake elsewhere.** the same line serves unreadable stores, and the 15 minutes for stripes without margin.
policy.go:59 also restarts those 15 minutes at each brief return of a site (inferred).

**Status: open.** No fix has been tried yet. Suggested: measure from `DownSinceNs`, and subtract only announced
absences.

**Test.** `test/reproductions/hang/site_outage_restarts_grace_of_dead_store.py`, an expected failure.
