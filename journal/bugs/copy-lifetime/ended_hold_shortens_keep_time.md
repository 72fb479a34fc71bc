# The end of a hold let a sweep delete a copy that a restore had kept

**Found by** reading `removeHolds` (a model). It was shown on the state machine only.

**How it showed.** A restore keeps a copy that awaits its sweep until `unprotect`, since the lost entries may have
referenced it. After a tag of that version was created and deleted, a sweep deleted the copy.

**Cause.** `removeHolds` overwrote `keep_until_ns` with the end of the retention period.

**Fix.** From federation version 3 on, it keeps the later of the two times.

**Test.** `TestRestoreKeepsACopyThatAwaitsItsSweep`.
