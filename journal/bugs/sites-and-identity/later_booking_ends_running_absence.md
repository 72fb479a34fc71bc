# Booking a later window ends the running one, and the absent site is rebuilt

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Booking next month's window during an absence exited 0, and the site became lost within its confirmed
window.

**Cause.** A site has one window, and each booking overwrote it.

**Fix.** From version 3, a booking is refused if it does not overlap an unfinished window, or would end a running one
now.

**Test.** `TestBookingDoesNotDropAnotherWindow`.

**Regression test.** `testLaterBookingKeepsRunningAbsence` in `test/regressions`.
