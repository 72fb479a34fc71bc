# The protect of a project exits with code 0 for an unstable copy

**Found by** an independent test, in virtual time.

**Cause.** The index has the hash of the captured bytes, so a project can pin that version. Its protect only asked whether a copy exists,
although readers then refuse that copy.

**Fix.** The owner's protect pins the copy and fails the file, and so does the check of another owner's files.
**Test.** `TestProtectOfAProjectNamesItsUnstableFile`.
