# `site resume` cannot cancel the unfinished `site leave` of a site that was declared lost

**Found by:** an independent test of the order of commands and of membership changes (a model).

**Promise.** `site resume` cancels a leave; docs/runbooks.md, "A lost site waits for the same conditions".

**Trigger.** One of five sites is down and declared lost. Its `site leave` exits 4: "cannot leave: 4 sites would
remain". The administrator therefore starts the site again and runs `site resume`.

**Expected.** The site returns, as it does in the control, where the grace period made it lost.

**Got.** Exit code 3: "site site05 has left, so its return needs the approval of 2 sites and has 0". The approvals are
the workaround.

**Runs.** 2 of 2 at 3cb4691; 1 of 1 control passed.

**Cause.** A site counted as having left if it was both retired and leaving. `site declare-lost` sets the first and
`site leave` the second, so the two, in either order, completed a leave without its checks.

**Fix.** From federation version 3 that combination sets `is_leave_pending`, until the leave is completed or
cancelled, or an expulsion begins. A field for the completion would have needed a migration of the sites that left
earlier.

**Test.** `TestLeaveOfASiteThatWasDeclaredLostIsCancelledUntilItIsComplete` and
`test/reproductions/other/resume_cannot_cancel_leave_of_declared_lost_site.py`.

**Regression test.** `TestResumeCancelsTheLeaveOfALostSite` in `test/regressions`.
