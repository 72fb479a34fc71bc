# `ls -l PROJECT:` is quadratic in collections

**Found by** an independent test (a model): 0.07 s for 150 collections, and 3.9 s for 1,500. The count went on after its caller had left.

**Cause.** For each collection, the core looked up the collection of every requested path. It checked its context only within a large collection.

**Fix.** It groups the paths once, and checks the context before each collection. The totals of 1,500 collections take 0.17 s and 0.33 million allocations,
instead of 4.4 s and 55 million, under a load average of 480.

**Cost.** None.

**Tests.** `TestAbandonedCountOfSmallCollectionsEnds`, `BenchmarkTotalsOfEachCollection`.
