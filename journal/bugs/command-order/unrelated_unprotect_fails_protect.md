# An unrelated `unprotect` failed a protect with links

**Found by.** An independent test of recorded histories (a model).

**Symptom.** `protect survey:runs` exited 1 because `scratch` was released meanwhile.

**Cause.** Once any link target had been scanned, every released path counted as part of the protect.

**Fix.** The agent compares the released paths with each batch of link targets.

**Test.** `TestOnlyOverlappingReleasesFailAProtectWithLinks`.

**Regression test.** `testUnrelatedReleaseDoesNotFailProtect` in `test/regressions`.
