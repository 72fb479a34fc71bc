# A mirror deletes files although its tag or grant has ended

**Found by** the recorded promise check (a model), on 1ba36428. 359f116d has it too.

**Trigger.** The tag is deleted, or the reader is revoked, while a mirror of a project transfers its last files.

**Got.** The files that the requested version lacks were deleted, and the fetch then exited 3.

**Cause.** The lookup that notices this followed the deletions.

**Fix.** A mirror of a project looks its name up before it deletes. A mirror of a collection is unchanged: it makes no lookup after its
listing, and exits 0 if all its transfers succeeded.

The first fix stopped only at a refusal, so another tester's mirror deleted during an outage, and waited two timeouts. Any failure of the lookup now stops it.

**Open.** The lookup does not compare the project's version, so a mirror still deletes and then fails if its path is removed, or the project is created again:
`test/knownissues/wrong/mirror_deletes_files_and_then_fails.py`.

**Cost.** One lookup for each refresh that has changes.

**Test.** `TestMirrorDeletesNothingIfItsProjectEndsDuringTheTransfers`, which failed before the fix, and the tester's script in both modes.
