# A release passes the holds of all projects in one entry

**Found by** `BenchmarkTaggedProjects`.

**Symptom.** With 10,000 tagged projects that each hold 10 older versions, the release of 1,000 newer ones was one entry of 113,770 keys and
1.2 s of CPU time, which stops the whole `durability` group.

**Cause.** The batch was bounded by copies, and `Apply` seeks once for each hold that it passes. Half of the time went into comparing each copy with the
next hold of every project. A sweep had the opposite defect, by reading: it counted each project's first seek, so above 4,096 projects each entry had one path.

**Fix.** The proposer of a release or deletion ends a batch after about 4,000 passed holds. First seeks do not count, also in a sweep, since every batch makes them.
`HoldFinder` keeps a common gap for each 64 projects, instead of one for all.

**Cost and limits.** The longest entry of that release has 14,031 keys and takes 62 ms, but all together take 2.4 times as long, since the proposer reads the holds
too and each batch repeats the first seeks. Those grow with the projects. No format or result of `Apply` changes.

**Tests.** `TestReleaseAndDeletionAreSplitByTheHoldsThatTheyPass`, `TestManyProjectsAloneDoNotSplitABatch`, `TestHoldFinderFindsEveryHolderAmongManyProjects`.
