# A mirror deletes files although its tag or grant has ended

**Found by** the recorded promise check (a model), on 1ba36428. 359f116d has it too.

**Trigger.** The tag is deleted, or the reader is revoked, while a mirror of a project transfers its last files.

**Got.** The files that the requested version lacks were deleted, and the fetch then exited 3.

**Cause.** The lookup that notices this followed the deletions.

**Fix.** A mirror of a project looks its name up before it deletes. A mirror of a collection is unchanged: it makes no lookup after its
listing, and exits 0 if all its transfers succeeded.

**Cost.** One lookup for each refresh that has changes.

**Test.** `TestMirrorDeletesNothingIfItsProjectEndsDuringTheTransfers`, which failed before the fix, and the tester's script in both modes.
