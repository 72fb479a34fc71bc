# A release keeps the date of a clock that was ahead

**Found by** the fault campaign.

**How it showed.** A copy was released while the log's time was ahead. After the correction, its deletion kept that date.

**Cause.** A release stores an absolute time, which nothing lowers.

**Status: open.** No fix was built. Clocks that are corrected backwards look the same to every core as right clocks that
are wrongly set back. Lowering the date in the second case would delete the copy before its retention period ends, as
soon as the clocks are right again. `unprotect --undo` and another `unprotect` give it a new date.

**Test.** `TestReleaseIsDueAfterTheClockIsCorrected`, an expected failure.
