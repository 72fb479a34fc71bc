# A small `protect` waited for the upload of a repeated long one

**Found by.** An independent test of durable copies (a model).

**How it showed.** 100 bytes took 17 s, while a long protect uploaded a file that its second scan had found.

**Cause.** The long protect held `stageLock` from its second stage to its end.

**Fix.** In its second to fourth attempt it releases the lock once it has over 4 MiB to upload. From the fifth it keeps
the lock, since it could otherwise starve.

**Cost.** A long protect may scan up to three more times.

**Test.** `TestProtectDoesNotWaitForTheUploadOfARepeatedStage`.

**Regression test.** `testSmallProtectOvertakesRepeatedStage` in `test/regressions`.
