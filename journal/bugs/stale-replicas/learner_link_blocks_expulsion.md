# One cut link of a learner blocks an expulsion or a leave

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Of eight sites, the learner had no link to one index shard's leader. A third site was expelled, and its user still
read 60 s later. A `site leave` exited 4.

**Cause.** The learner became the target voter in that site's place. The shard's leader never saw it catch up, so it kept the departing
voter as a substitute without a limit, and a departure waits for every vote.

**Fix.** After 15 s of silence of a target voter, a leader keeps no substitute for it, if the other voters still tolerate two more
failures. It adds the target once that catches up. With fewer voters the substitute is needed, and the departure waits for the link.

**Alternative, not built.** Moving the leadership would repeat for as long as a target is down for every site, and each move of
`durability` restarts the repairs.

**Tests.** `TestFormerVoterStaysForAnUnreachableSuccessorOnlyIfItIsNeeded`, and
`test/reproductions/access/learner_link_blocks_expulsion.py`, also with `--leave`.
