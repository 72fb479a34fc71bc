# A new interval fails after an earlier unprotect

**Found by** an independent test.

**How it showed.** `protect --every` exited 1 and skipped `--update-project`, although the release was old.

**Cause.** A replacing schedule keeps the exclusions, but only later runs expected them.

**Fix.** An exclusion is an omission in every run of a schedule. A release after the start of the first attempt still fails that
run.

**Tests.** `TestNewIntervalUndoesNoUnprotect`, and the script `new_interval_fails_after_earlier_unprotect.py`.
