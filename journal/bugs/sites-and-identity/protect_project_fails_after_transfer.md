# `protect PROJECT:` failed once one of its collections was transferred

**Found by.** An independent test of sharing (a model).

**How it showed.** It exited 3 although every pinned version was saved.

**Cause.** The agent selected each collection that it serves, whoever owns it.

**Fix.** It skips those of another owner, which the client checks as foreign.

**Cost.** None.

**Test.** `TestProtectOfAProjectSkipsATransferredCollection`.

**Regression test.** `testProtectSkipsTransferredCollection` in `test/regressions`.
