# `status` ignores the voters in a stripe's margin

**Found by** an independent test (a model): `status_margin_ignores_metadata_majority`. With four remaining sites, every stripe had a margin of two, but two more losses left no majority.

**Cause.** The margins were limited by those of the keys, but not of the Raft groups.

**Fix.** They are also limited by the least number of online voters above a majority. A voter with an erased disk does not count.

**Cost.** With five voters, every stripe shows a margin of one from a voter's outage until its replacement.

**Test.** `TestMarginIsLimitedByTheVoters`.
