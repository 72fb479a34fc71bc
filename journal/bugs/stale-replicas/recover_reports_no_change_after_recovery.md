# `core recover` says "nothing was changed" after it has overridden the restart rule

**Found by** an independent test of the runbooks (a model).

**Trigger.** plain use without a majority. `core recover` immediately follows the core's start, as in a script.

**Expected.** it names the groups whose wait it ended.

**Got.** "the core is not waiting for other voters; nothing was changed", and `recovered_groups` is empty. It ended
the wait of all 10 groups, so the administrator is not told that the unsafe override took effect.

**Cause.** The command reported a status that it had read before the call.

**Fix.** `TrustDisk` returns the groups that it changed.

**Tests.** `TestTrustDiskEndsTheWaitForAMissingVoter`,
`test/reproductions/wrong/recover_reports_no_change_after_recovery.py`.

**Regression test.** `testRecoverReportsItsGroups` in `test/regressions`.
