# `unprotect --undo` after a second release does not archive again

**Found by** the recorded promise check (a model), on 1ba36428. 359f116d has it too.

**Trigger.** `archive`, `unprotect --archived`, `protect`, another `unprotect --archived`, and `unprotect --undo`.

**Cause.** The `protect` cancels the first release without the hold. `endArchive` then forgets that hold at the second release, so the undo
returns to the state before the second one: saved, but not archived.

**Open.** No fix was built. It would change `Apply`, and would archive a version that was not archived when it was last released.

**Test.** `test/knownissues/wrong/undo_does_not_archive_again_after_a_second_release.py`.
