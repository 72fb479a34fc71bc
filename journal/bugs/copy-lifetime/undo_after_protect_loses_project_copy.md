# `unprotect --undo` after a protect lost a project's copy

**Found by.** An independent test of durable copies (a model).

**Symptom.** A routine `protect` ran between a mistaken `unprotect` and its undo. The undo exited 0, but a later prune
deleted the version that `protect PROJECT:` had saved.

**Cause.** A stage that claims a released copy cancels the release and clears the pin. The undo then found nothing to
undo.

**Fix.** From federation version 3 on, the copy records until when an undo restores its pin. Keeping the pin outright
was rejected: no prune could then delete what its owner had released. The same step lost data in another way: if the
stage never committed, a sweep deleted the unpinned copy within minutes. It is now kept until the end of the retention
period.

**Test.** `TestUndoRestoresThePinThatAProtectCleared`, `TestFailedProtectDoesNotShortenTheRetentionPeriodOfARelease`.
