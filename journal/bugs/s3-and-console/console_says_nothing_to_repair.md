# The console says "Nothing to repair" beside degraded and unreadable stripes

**Found by** an independent test of the console (a model).

**How it showed.** During the grace period the sentence stood beside 7 degraded stripes, and beside 11 of 12
unreadable ones, which the summary counted as "0 degraded".

**Cause.** The text depended only on the bytes that are due for repair. Those exclude whatever repair still waits
for.

**Fix.** The console and `status` take the sentence from one function, which says what degraded and unreadable
stripes wait for. The summary and a notice count the unreadable ones.

**Test.** `TestConsoleAgreesWithStatusInBrowser/stopped_stores`, in Chromium.
