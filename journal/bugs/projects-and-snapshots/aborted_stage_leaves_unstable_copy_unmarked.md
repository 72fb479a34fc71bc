# A project pins the unstable copy of an aborted stage as a stable one

**Found by** reading, and then run: `protect PROJECT:` exited with code 0 for content that may mix several versions.

**Cause.** Only the entry of an open stage marked a copy. If the stage aborted during the upload, the copy had no mark, while the
index had its hash.

**Fix.** The commit of a stripe, and a link, name their unstable paths, and a new copy gets the mark at once.
**Test.** `TestProtectOfAProjectAcceptsNoUnstableCopyOfAnAbortedStage`.
