# Pages that are sorted by size or time skip or repeat rows

**Found by** an independent test of the console (a model).

**How it showed.** Five files were removed between two pages, and five unchanged ones appeared on neither.

**Cause.** A page began at an index.

**Fix.** It begins after the last row's value and name. The first page decides whether directories are ordered by their sizes, which can be late.

**Cost.** A later page waits up to 8 s for those sizes.

**Test.** `TestSortedPagesHaveEachUnchangedFileOnce`, `TestConsoleByKeyboardOnAPhone`.
