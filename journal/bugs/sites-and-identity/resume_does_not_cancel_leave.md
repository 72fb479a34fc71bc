# `site resume` exits 0 without cancelling the leave if a later window is booked

**Found by** an independent test of the core (a model).

**How it showed.** With a maintenance window booked for next month, `site resume` exited 0 and the site left anyway.

**Cause.** A window that had not begun counted as an absence, and ending an absence does not cancel a leave.

**Fix.** From version 3, only a window in progress counts. Cancelling a leave keeps a later window.

**Test.** `TestResumeCancelsALeaveAndKeepsALaterWindow`.

**Regression test.** `testResumeCancelsLeaveBeforeWindow` in `test/regressions`.
