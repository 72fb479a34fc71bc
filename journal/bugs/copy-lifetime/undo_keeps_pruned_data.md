# `unprotect --undo` kept pruned versions

**Found by.** An independent test of durable copies (a model).

**Symptom.** A pruned snapshot expired between an `unprotect` and its undo. The versions that only it had were never
deleted.

**Cause.** A sweep skips released copies, and the undo scheduled no other.

**Fix.** From federation version 3 on, it schedules one.

**Test.** `TestUndoDoesNotKeepAPrunedVersion`.

**Regression test.** `testUndoKeepsNoPrunedData` in `test/regressions`.
