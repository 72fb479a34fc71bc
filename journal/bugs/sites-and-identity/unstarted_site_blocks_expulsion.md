# An admitted site that has not started blocks an expulsion or a leave

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Six sites ran, and a seventh was admitted but not started. A voter was expelled, and its user still read 75 s later.

**Cause and fix.** Those of [a learner's cut link](../stale-replicas/learner_link_blocks_expulsion.md): the new site was a target voter, and the expelled
one stayed as its substitute.

**Tests.** `TestFormerVoterStaysForAnUnreachableSuccessorOnlyIfItIsNeeded`, `test/reproductions/access/unstarted_site_blocks_expulsion.py`.
