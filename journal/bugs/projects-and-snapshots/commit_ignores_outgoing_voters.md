# A commit counted only the incoming voters during a change

**Found by** a review of the code (a model). It was not reproduced on real processes.

**Cause.** `checkQuorums` looked at the incoming voters. A joint configuration also needs a majority of the outgoing
ones, so two site losses could leave a saved copy without metadata.

**Fix.** A commit waits until the change has ended.

**Test.** `TestNoCommitWhileOutgoingVotersAreNeeded`.
