# Leadership never settles on full links

**Found by** a run of the main job with 2,016 simultaneous owners on 14 machines (a model).

**How it showed.** 181 handovers in 13 minutes. Two sites then led all ten groups, and after three sites were lost, one did.

**Cause.** Placement used an estimate of the round trip that follows a queue within seconds. A site whose queue was short for a moment was the only
well-connected one, and no rule limited its groups. A descheduled core could also measure too short a round trip, because it read its clock before it
counted the envelopes that had arrived.

**Fix.** Placement uses the least round trip of the last 15 to 30 minutes. No voter is given more than three of ten groups if four voters can lead.

**Tests.** `TestLeadersDoNotFollowQueueingDelay` (130 handovers in 13 simulated minutes before, none after), `TestNoSiteLeadsOverThreeOfTenGroups`,
`TestLeadersLeaveASiteWhoseRoutesHaveBecomeLonger`.

**Cost.** Leaders leave a site whose routes have become longer after 15 to 30 minutes. If fewer than four voters are well-connected, some shards
have a distant leader, [which slows their commits](../../decisions/core-on-full-links.md#what-the-limit-on-groups-costs).
