# `disk add` exits 0 without adding a disk that was exchanged while its store was stopped

**Found by** an independent test of stores and repair (a model).

**How it showed.** `disk add` exited 0 with the old disk's ID, and the new disk at that path was never used.

**Cause.** The command trusted the core's record of the path, and a stopped store reports no failure.

**Fix.** It returns early only if the label at the path has that ID and store.

**Test.** `TestDiskThatWasExchangedWhileItsStoreWasStoppedIsLabelled`.

**Regression test.** `testDiskOfStoppedStoreIsAdded` in `test/regressions`.
