# A snapshot had a file and a directory at one path

**Found by.** An independent test of backup, restore and upgrade (a model).

**Symptom.** Federation version 1 had saved `results/part` and later a file `results`. A snapshot carried over both, and
its restore failed.

**Cause.** The copy of the base was chosen for each path alone. `snapshot list` did not count such copies at all.

**Fix.** A file hides the earlier copies beneath its path, and a later copy beneath it hides the file. `snapshot list`
counts what the snapshots before the first complete scan carry over.

**Cost.** That count reads the whole tree of a collection that has copies of version 1.

**Test.** `TestBaseIsATree`, `TestCountsOfASnapshotIncludeTheBase`.

**Regression test.** `testSnapshotOfReplacedDirectory` in `test/regressions`.
