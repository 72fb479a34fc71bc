# `site resume` exits 0 without cancelling the leave if a later window is booked

**Found by** an independent test of the core (a model).

**Trigger.** plain use. `site away --start +30d --for 2h`, `site leave`, `site resume`.

**Expected.** the leave is cancelled.

**Got.** exit code 0 and "Site site07 is draining". The site then leaves, and a second `site resume` is refused
until three sites approve its return.

**Runs.** 3 of 3; 1 of 1 controls passed.

**Probable cause.** internal/state/access/membership/site.go:180 clears `Leaving` only if `AwayEndNs` has passed, so
a window that has not begun counts as an absence. It deletes that booking instead. Inferred from the code.

**Same mistake elsewhere.** `leaveSite` of a lost site sets `Retired` at once, so `site resume` could not cancel
that either (not run).

**Status: open.** No fix has been tried yet. Suggested: test `AwayStartNs <= now < AwayEndNs`, and keep a later
booking when a leave is cancelled.

**Test.** `test/reproductions/wrong/resume_does_not_cancel_leave.py`, an expected failure.
