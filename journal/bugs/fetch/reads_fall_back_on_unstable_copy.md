# A read falls back on an unstable copy, and exits with code 0

**Found by** an independent test, in virtual time.

**Cause.** The index has the hash of the captured bytes, so the entry was current, and the reader allowed it because the origin might serve it.
When the origin had changed or was lost, the ordinary fallback read the copy. `cat`, S3 and the console gave no warning, and earlier clients never did.

**Fix.** Streamed reads exclude an unstable copy, also one that is saved during the read. `fetch` writes the file and fails, unless its source is the origin.
A core gives the entry a failure unless the client says that it checks the mark. **Test.** `TestNoReaderFallsBackOnAnUnstableCopyAndSucceeds`.
