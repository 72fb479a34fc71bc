# A diverged replica answers until the next comparison

**Found by** a review of the manual's limits (a model).

**How it showed.** A replica with a faulty state machine rejected an entry that the others applied, and then permitted a
linearizable read. It takes a faulty binary or machine, so unchanged programs cannot show it.

**Cause.** A read waited for the commit index, but not for a comparison of the running hashes.

**Fix.** Every linearizable read, and so every authorization, also waits until a majority of the voters has had the same
hash at its index. If the voters have diverged and no side is a majority, the side that is not outvoted still answers.

**Cost.** One more round trip to a majority if the group has changed since the last comparison; it was not measured. A
read now needs a majority that has applied its index, and not only logged it.

**Still open.** A lookup (`ls`, `stat`, `find`) must answer without any other site, and a replica holds only its newest
state, so a diverged one answers lookups until the next comparison. Entries after the read's index,
and groups that an authorization reads without confirming them, are not compared either. A fault that all cores share
is never a mismatch.

**Failed attempt.** Each lookup waited until a majority had the hash of the replica's applied index. With five sites, a
round trip of 40 ms, 500 changes and 2,000 lookups a second, the lookups' p99 rose from 2 to 5 ms to 46 to 66 ms, in three
runs each. A site that was cut off during writes then failed every `ls` with exit code 4, which breaks the promise that
lookups answer during a partition. A snapshot of the last agreed state would avoid that, but no comparison of states
covers a fault in the lookup itself, and a site that is cut off has no other replica to compare an answer with.

**Tests.** `TestDivergedReplicaAnswersNoRead`, which was an expected failure before the fix, and
`TestReadsContinueIfNoSideIsAMajority`. `TestLimitDivergedReplicaAnswersLookupsUntilTheComparison`
tests this limit of the [trust model](../../../docs/promises.md#faulty-machines).
