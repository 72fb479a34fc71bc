# An interrupted `site replace-authority --install` made the next one install the old authority

**Found by** a developer (a model), who tested a lead from a reading of the code.

**How it showed.** After two requests, `--install` was killed in its last step. The next replacement's `--install` exited
0, but wrote certificates of the previous authority, which every core refused.

**Cause.** The candidates are numbered files, and were removed from the oldest. The kill left a gap, which the next
request filled, so the remaining candidate counted as newer than that request.

**Fix.** They are removed from the newest, and the removal stops at its first error.

**Test.** `TestCandidateAfterAnInterruptedRemovalIsTheNewest`.
