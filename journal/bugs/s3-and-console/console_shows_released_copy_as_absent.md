# The console says "no copy" of a file that still downloads

**Found by** an independent test of the console (a model).

**How it showed.** After `unprotect` and an edit, a pinned file had the badge "no copy".

**Cause.** The template ignored the deletion time of a released copy.

**Fix.** The badge says "kept until TIME".

**Test.** `TestConsoleAgreesWithStatusInBrowser/released_copy`, in Chromium.
