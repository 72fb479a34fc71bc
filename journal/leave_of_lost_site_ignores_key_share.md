# `site leave` of a lost site permits erasing a key share that is still needed

**Found by** an independent test of the core (a model).

**Trigger.** ordinary fault. Of 10 sites (threshold 4), four leave. A fifth correctly waits, because 6 holders must
remain. It is down for the grace period, and its administrator repeats `site leave`.

**Expected.** it still waits for threshold + 2 holders, and exits 4.

**Got.** exit code 0, "its nodes can be stopped and its disks erased". The key epoch is unchanged, and 5 other
holders remain for threshold 4.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/cli/operator/site.go:77 tests `KeyHolders`, which never lists a lost site, and takes
`lost` as completion. `leaveSite` retires a lost site without the checks of `completeLeaves`. Inferred from the
code.

**Same mistake elsewhere.** a `site leave` that is still waiting when the site becomes lost (not run).

**Status: open.** No fix has been tried yet. Suggested: let the core's `LeaveBlocker` name each key whose current
epoch includes the site.

**Test.** `test/reproductions/loss/leave_of_lost_site_ignores_key_share.py`, an expected failure.
