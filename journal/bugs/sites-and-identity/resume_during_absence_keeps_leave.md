# During a maintenance window, `site resume` exited 0 and the site left anyway

**Found by** an independent test of the core (a model).

**How it showed.** After `site away` and an unfinished `site leave`, `site resume` ended the window, which let the leave finish.

**Cause.** Ending an absence deliberately kept the leave, although the manual says that the command cancels it.

**Fix.** From version 3 it does both. An unintended cancellation costs another `site leave`, whereas an unintended
departure needs approvals to undo.

**Test.** `TestResumeCancelsALeaveDuringAWindow`.

**Regression test.** `testResumeCancelsLeaveDuringWindow` in `test/regressions`.
