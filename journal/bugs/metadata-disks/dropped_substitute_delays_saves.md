# A shard that has dropped a substitute delays saves after a site's failure

**Found by** an independent test of the fixes (a model). It is a regression of [01187566](../stale-replicas/learner_link_blocks_expulsion.md).

**How it showed.** Of eight sites, the learner had no link to a shard's leader. A voter was down for a minute, and the shard had six
voters even after its return. When another voter stopped, `protect` took 29 s instead of 0.4 s.

**Cause.** The leader dropped any substitute for a long-silent target voter, and never promotes a learner that is no target. A save
needs all of six voters, but only six of seven.

**Fix.** The voter set shrinks only if a substitute is leaving or being expelled, which is the case that the earlier fix was for.

**Remaining cost.** After such a departure the shard still has six voters until the link is repaired or its leader changes, so a
further failure delays saves until that voter is replaced. That now needs a cut which no [relay](../../decisions/core-relay.md) replaces.

**Tests.** `TestFormerVoterStaysForAnUnreachableSuccessorOnlyIfItIsNeeded`, whose earlier cases now mark the former voter as leaving,
`TestShardsKeepSevenVotersAfterADepartureDuringACut`, and `test/reproductions/hang/dropped_substitute_delays_saves.py`.
