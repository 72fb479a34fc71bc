# A snapshot returned an older version after `unprotect`

**Found by.** An independent test of backup, restore and upgrade (a model).

**Symptom.** A snapshot carried over a file that federation version 1 had saved twice. After the later copy was deleted,
it returned the earlier one with exit code 0.

**Cause.** A path without an entry had the latest copy of the base that existed at the time of the read. If none was
left, the path vanished from the snapshot without an error.

**Fix.** From federation version 3 on, a deleted copy leaves a tombstone with its times. A snapshot keeps listing that
version and fails its read, as for any released path, and `--at` finds no earlier one in its place. Copies that were
deleted before the activation left no record.

**Cost.** One key stays for each deleted copy of version 1 in a collection that has snapshots.

**Test.** `TestDeletionOfABaseCopyChangesNoSnapshot`, `TestSweepKeepsTheDeletionOfADeletedBaseCopy`.

**Regression test.** `testSnapshotDoesNotRevertToOlderCopy` in `test/regressions`.
