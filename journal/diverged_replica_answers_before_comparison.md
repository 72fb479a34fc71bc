# A diverged replica answers until the next comparison

**Found by** a review of the manual's limits (a model).

**How it showed.** A replica with a faulty state machine rejected an entry that the others applied, and then permitted a
linearizable read.

**Cause.** A read waits for the commit index, but not for a comparison of the running hashes. A fault that all cores
share is never a mismatch.

**Status: open.** It takes a faulty binary or machine, so unchanged programs cannot show it. A comparison with a
majority before each read would add a round trip to every authorization, and lookups could not answer during a partition.
It was not tried.

**Test.** `TestDivergedReplicaAnswersNoRead`, an expected failure.
