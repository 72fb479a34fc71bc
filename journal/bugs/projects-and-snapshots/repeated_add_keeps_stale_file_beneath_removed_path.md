# Adding a directory again left a file beneath a removed path stale

**Found by.** An independent test of the clients (a model).

**Symptom.** After adding `a`, removing `a/b` and adding `a/b/c`, another addition of `a` kept the old version of
`a/b/c`.

**Cause.** An addition kept every path whose rule was not its own.

**Fix.** It treats NAMED and MIRRORED rules beneath a removal as an update does.

**Test.** `TestRepeatedAdditionRenewsWhatWasAddedBeneathARemovedPath`.

**Regression test.** `testRepeatedAdditionRenewsFileBeneathRemovedPath` in `test/regressions`.
