# A schedule's new interval undoes an unprotect

**Found by** an independent test.

**How it showed.** A manager changed `--every`, and the schedule saved a released directory again.

**Cause.** Every new job ended the exclusions of its path.

**Fix.** From version 5 on, a schedule that replaces another keeps them.

**Tests.** `TestNewIntervalUndoesNoUnprotect`, and the script `new_interval_of_schedule_undoes_unprotect.py`.
