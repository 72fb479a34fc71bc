# `unprotect --undo` did not archive again after a protect

**Found by.** An independent test of archives.

**Symptom.** After `unprotect --archived`, a protect of the collection or of a project, and `unprotect --undo` with exit
code 0, the files were not archived. Those without an original left the listings and the next snapshot.

**Cause.** The protect had cancelled the release, and the undo archived only released copies.

**Fix.** The cancellation of such a release records its end in `pin_restorable_until_ns`, and an undo archives the copy
again until then.

**Test.** `TestUndoArchivesAgainAfterAProtect`.
