# A schedule dropped the link target that a manual protect had saved

**Found by.** An independent test of jobs.

**Symptom.** After `unprotect raw` and `protect link`, the next scheduled snapshot lacked the link's target, and a prune released it.
Also, a just-revoked agent could end an exclusion.

**Cause.** The opening of a stage ended the exclusion of its own path, before its caller was confirmed, and of no other.

**Fix.** A separate command ends exclusions, after the confirmation, for the path and for each batch of link targets. It names the
log index at which the protect began, and later exclusions stay.

**Test.** `TestManualProtectOfALinkReturnsItsTargetToTheSchedule`, `TestOpeningOfAStageEndsNoExclusion`.
