# A protect of links split a concurrent `unprotect`

**Found by.** An independent test of suspected losses (a model).

**Symptom.** Both commands exited 0, with one of two link targets durable and the other released.

**Cause.** A stage overtook only the releases that overlap its requested path.

**Fix.** From federation version 3 on, each staged entry, and each upload or link of a project's protect, overtakes the
releases that enclose it. That alone left a gap: the last batch of the `unprotect` can come between the comparison and
the staging. So a release records its last batch, and a stage that opened before it aborts and scans again.

**Test.** `TestUnprotectAndTheProtectOfALinkTargetAreOrdered`, `TestUploadOfAProjectOvertakesAnUnprotect`.
