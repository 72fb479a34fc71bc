# A site destroyed during `site away` cannot be declared lost

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. `site away --for 90d`; the site is destroyed; all six other sites run `site
declare-lost`.

**Expected.** its groups are rebuilt.

**Got.** each exits 1: "site site07 is away; only an unreachable site can be declared lost". Nothing is repaired in
60 s; the control is.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/state/access/membership/site.go:275; only the absent site can end its window (:53).
Confirmed by the message.

**Same mistake elsewhere.** none found. `site expel` was not tried.

**Status: open.** No fix has been tried yet. Suggested: possible. Accept `declare-lost` for an absent site that is
silent, if necessary with the approvals of a key threshold. `changeState` already clears the window.

**Test.** `test/reproductions/hang/site_destroyed_while_away_is_never_repaired.py`, an expected failure.
