# A restart just after `site expel` leaves three sites without a leader, and `status` names no cause

**Found by** an independent test of the list of promises (a model).

**Trigger.** rare fault. In a federation of three, the founder is expelled. Another site restarts within about half
a second of the next write.

**Expected.** the expulsion waits while a majority depends on the site; `status` names what a restarted voter
awaits.

**Got.** writes exit 4 for the whole 45 s although all cores run. The expelled site is still a voter. `status` has
no `core_waiting` warning. `core recover` ends it.

**Runs.** the script, which tries up to eight federations, 2 of 2; single attempts 3 of 4. 2 controls passed.

**Probable cause.** internal/server/core/durabilityservice/expulsion.go:67 accepts a bare majority while the site is
still a voter; a leave waits for the change (controller.go:174). A restarted voter needs both others, but a lost
site is no peer (internal/consensus/link.go:62), so it is neither asked nor named. The voter sets are confirmed; the
rest is inferred.

**Same mistake elsewhere.** `site declare-lost`; inferred.

**Status: open.** No fix has been tried yet. Suggested: complete an expulsion after the voter change, and name
awaited voters that are not peers.

**Test.** `test/reproductions/hang/expulsion_completes_before_voter_change.py`, an expected failure.
