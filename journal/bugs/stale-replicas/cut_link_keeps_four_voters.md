# A site that the leader of `access` cannot reach gets no vote

**Fixed** by the [relay between cores](../../decisions/core-relay.md).

**Found by** a review of [an earlier fix](../sites-and-identity/blocked_leave_keeps_four_voters.md) (a model).

**How it shows.** Eight sites have seven voters. The link between the learner and the leader of `access` is cut, and three voters are
destroyed and declared lost. Five sites are up, but four vote, so two further losses end the majority even if the link is then repaired.
Before those, `status` reports that the metadata would not survive two more site losses, and that durable writes are refused.

**Cause.** `planVoters` takes a candidate only if this leader can replicate to it, and the leadership does not move for that reason.

**An option that was not built.** A voter that its leader cannot reach is never promoted, so the leadership would have to move to a voter that reaches
the site, and the balancing of leaders would have to leave it there until every group has promoted the site.

**Test.** `TestLearnerBehindACutLinkGetsAVote`.
