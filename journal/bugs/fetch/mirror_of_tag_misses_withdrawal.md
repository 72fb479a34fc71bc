# The mirror of a tag missed a withdrawal

**Found by.** An independent test of mirrors.

**Symptom.** `fetch --mirror --tag` exited 0 after a file had been withdrawn from the tag, whereas its dry run and a first
run exited 3.

**Cause.** The listing was skipped while the item version was the same, and a withdrawal does not change a tag's.

**Fix.** The recorded version includes the project's hold version as it was before the listing.

**Test.** `TestMirrorOfATagNoticesAWithdrawal`.
