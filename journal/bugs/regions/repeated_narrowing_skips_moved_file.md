# `protect PATH --region R` exits 0 while a file of PATH is stored outside R

**Found by** an independent test of durable copies (a model).

**Trigger.** plain use. `protect survey:restricted --region north`; `protect survey:` saves `inbox/patients` and a
neighbour in one wider stripe; move `inbox/patients` into `restricted/`; repeat the first command.

**Expected.** the wider stripe is compacted and deleted before exit 0, as in a first narrowing (docs/regions.md:
"content that another path has put into a wider stripe counts too").

**Got.** exit 0. The wider stripe with the whole file stays committed at sites outside north.

**Runs.** 3 of 3; 2 of 2 controls (first narrowing after the move) passed.

**Cause.** `PlanNarrowing` took a confirmed rule as proof, and searched only the paths whose rule was pending. A
rename gives a confirmed path content that a wider stripe still holds.

**Fix.** Every requested path is searched, so the stripe is compacted and its deletion awaited. That covers duplicates
and projects too.

**Cost.** A repeated narrowing reads the copies of its path if the collection has a wider stripe, and can exit 4 like
the first.

**Test.** `TestRepeatedNarrowingFindsAMovedFile`, and the script of this name in `test/reproductions`.

**Regression test.** `testRepeatedNarrowingMovesRenamedFile` in `test/regressions`.
