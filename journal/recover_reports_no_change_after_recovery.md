# `core recover` says "nothing was changed" after it has overridden the restart rule

**Found by** an independent test of the runbooks (a model).

**Trigger.** plain use without a majority. `core recover` immediately follows the core's start, as in a script.

**Expected.** it names the groups whose wait it ended.

**Got.** "the core is not waiting for other voters; nothing was changed", and `recovered_groups` is empty. It ended
the wait of all 10 groups, so the administrator is not told that the unsafe override took effect.

**Runs.** 3 of 3, and the message in one more run; 2 controls passed.

**Probable cause.** internal/cli/recovery/recovery.go:154 calls `TrustDisk` unconditionally, but reports a status
that it read earlier. Just after a start, that status has `IsRecovering` false (internal/consensus/status.go:136);
inferred.

**Same mistake elsewhere.** `core status` in the same interval; not run.

**Status: open.** No fix has been tried yet. Suggested: have `TrustDisk` return the groups that it changed.

**Test.** `test/reproductions/wrong/recover_reports_no_change_after_recovery.py`, an expected failure.
