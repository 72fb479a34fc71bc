# A site destroyed during `site away` cannot be declared lost

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. `site away --for 90d`; the site is destroyed; all six other sites run `site
declare-lost`.

**Expected.** its groups are rebuilt.

**Got.** each exits 1: "site site07 is away; only an unreachable site can be declared lost". Nothing is repaired in
60 s; the control is.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** A silent site stays in the state `away`, and only the state `unreachable` could be declared lost.

**Fix.** For an absent site, the core that serves `site declare-lost` asks the voters. If a majority cannot reach the
site, which is the condition for `unreachable`, the command says so and is accepted. A site that answers is still
refused.

**Cost.** Any administrator can end the window of a site that is switched off, and so start its repair. The site
returns with `site resume`. It needs federation version 3.

**Test.** `TestAbsentSiteCanBeDeclaredLostOnlyIfItIsSilent`, and
`test/reproductions/hang/site_destroyed_while_away_is_never_repaired.py`.
