# A later page of a removed directory says "Empty"

**Found by** an independent test of the console (a model).

**How it showed.** After `project remove`, the Next link of that directory gave status 200 and "Empty".

**Cause.** A listing that starts after a path does not report an absent directory.

**Fix.** A later page first looks the directory up, and fails with 404. That costs one more linearizable read.

**Test.** `TestConsoleAnswers/pages_have_one_version`.
