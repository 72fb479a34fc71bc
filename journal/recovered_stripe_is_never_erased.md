# The fragments of a stripe that a restore has recovered are not deleted

**Found by** an independent test of the fixes to `core restore` (a model).

**Symptom.** After `unprotect`, `compact` exited 0, and all 12 fragments with the released file stayed.

**Cause.** A recovered target keeps its generations, which follow the backup. Stores preserve those until
`stripe approve-release`, even if their deletion is queued.

**Fix.** The restore records the targets that hold only content of the backup, and stores obey the queue for those.

**Still open.** A target with other content stays preserved, and `compact` still exits 0. It may have the only copy of a
file that a later backup names, and a background compaction would delete that as garbage. `compact` should exit with
code 4 there, which was not tried for lack of time.

**Tests.** `TestRecoveredTargetIsPreservedOnlyForLaterContent`,
`test/reproductions/wrong/recovered_stripe_is_never_erased.py`, and
`recovered_stripe_with_later_file_is_not_erased.py` beside it, an expected failure.
