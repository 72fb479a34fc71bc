# A waiting expulsion completes when its site is down, so a recoverable copy is lost permanently

**Found by** an independent test of the design (a model).

**Trigger.** rare fault. Two of a stripe's four sites are destroyed, and repair has no legal target. `site expel` of
a third correctly waits. That site is down for the grace period, then starts with intact disks.

**Expected.** the expulsion still waits, and the copy is readable again, as in the control.

**Got.** the site was expelled during its outage. `site resume` exits 3, and `cat` exits 4: "the durable copy is
lost".

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** internal/state/durability/loss.go:137 (`FindDependentStripe`) skips a `CopyLost` stripe, and :99
counts every lost site, although such a site can return. `completeLeave`
(internal/state/access/membership/site.go:254) checks nothing. Inferred from the code, which predicted the result.

**Same mistake elsewhere.** expelling a site that is already lost, or a running site while three others are lost or
have absent disks (not run).

**Status: open.** No fix has been tried yet. Suggested: wait unless the stripe is unrecoverable even if every site
that is not retired returns.

**Test.** `test/reproductions/loss/expulsion_discards_recoverable_stripe.py`, an expected failure.
