# `--snapshot 0` restored a replaced version of a reverted file

**Found by.** An independent test of durable copies (a model).

**Symptom.** A project's protect saved contents A, B and A again. `--snapshot 0` and `--at` returned B.

**Cause.** The copies outside snapshots are ordered by time, and a project's protect recorded none for a copy that
existed.

**Fix.** From federation version 3 on it does, for a new pin and for a current version that is not the path's latest.
The times have their own field: in `reprotected_ns` they would have changed which copy of the base an existing snapshot
has.

**Test.** `TestSnapshots/reverted`, `TestPinMakesACopyTheLatestOnlyOutsideSnapshots`.

**Regression test.** `testRevertedFileIsLatest` in `test/regressions`.
