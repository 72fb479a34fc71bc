# The fragments of a stripe that a restore has recovered are not deleted

**Found by** an independent test of the fixes to `core restore` (a model).

**Symptom.** After `unprotect`, `compact` exited 0, and all 12 fragments with the released file stayed.

**Cause.** A recovered target keeps its generations, which follow the backup. Stores preserve those until
`stripe approve-release`, even if their deletion is queued.

**Fix.** The restore records the targets that hold only content of the backup, and stores obey the queue for those.

**A target with other content** may have the only copy of a file that a later backup names, so the stores preserve it,
and `compact` still exited 0. It now stays a replaced stripe until the release, also if it loses its last reference
without a compaction. `compact` exits 4 and names `stripe approve-release`, and the ordinary deletion follows that.
Deleting it earlier would let one site's mistaken restore destroy the later file. Its pledge stays in use meanwhile.

The script of this case first required the deletion without a release. It now requires exit code 0 and no fragment at
the moment of the exit, after the release if `compact` has asked for that.

**Tests.** `TestRecoveredTargetIsPreservedOnlyForLaterContent`, `TestPreservedTargetStaysReplacedUntilItsRelease`,
`test/reproductions/wrong/recovered_stripe_is_never_erased.py`, and
`recovered_stripe_with_later_file_is_not_erased.py` beside it.

**Regression test.** `testRecoveredStripeIsErased` and `testRecoveredStripeWithLaterFileIsErased` in `test/regressions`.
