# A repeated freeze or tag accepted unprotected files

**Found by.** An independent test of the design (a model).

**Symptom.** After `project freeze --allow-unprotected`, the same command without the flag exited 0. So did `project
tag`.

**Cause.** The core returned an existing freeze or tag before it looked at the copies.

**Fix.** It looks first. So does the client under federation version 1.

**Test.** `TestRepeatedHoldRefusesUnprotectedFiles`.

**Regression test.** `testRepeatedHoldRefusesUnprotectedFiles` in `test/regressions`.
