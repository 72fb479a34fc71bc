# The Sites page denies outages that `status` reports

**Found by** an independent test of the console (a model).

**How it showed.** "No data is at risk" stood above unreachable sites for some seconds. A pause of repair was absent, estimates read as facts, and repairs were
predicted that could not happen. A user saw all sites "up" while stopped gateways made every copy unreadable.

**Cause.** The page showed the charts' last sample, and a site's state is that of its core.

**Fix.** Each view reads the status and shows its time, the pauses, and whether counts are estimates or precede an outage. The page probes each site's first gateway,
and warns a user when more than two sites are impaired. A user is not told which copies are lost there; their rows in Files say that.

**Cost.** One status and one call to each site for each view, which wait up to 5 s and 1.5 s during an outage.

**Test.** `TestSitesPageIsAsCurrentAsStatus`, `TestSitesPageShowsStoppedGateways`, `TestRiskQualifiesEstimatedAndEarlierCounts`, `TestRiskPredictsNoImpossibleRepair`.
