# `archive --older-than -0` printed a file that was being rewritten

**Found by.** An independent test of archives (reading the code).

**Symptom.** An old file was rewritten during an archive. The command printed its path and exited 0, so `xargs rm` deleted
content that had no copy.

**Cause.** The last scan could not hash the file, and kept its old entry. The agent dropped that failure, because the original
had a new mtime. The core then confirmed the old entry.

**Fix.** The agent reports a failure if either the original or its indexed entry is old enough.

**Test.** `TestOlderThanPrintsNoFileThatIsBeingRewritten`.
