# An automatic compaction makes the quota refuse a protect

**Found by** a tester (a model), on 359f116d.

**Symptom.** A user is at 65% of the quota when the agent compacts 16 stripes. A protect of another 6% exits 6, and is accepted once the replaced stripes are deleted.

**Cause.** `usagestate.FindExcess` compares the quota with `StoredBytes`, which has both the sources and the targets of the compaction.

**Fix.** From federation version 5 on, a quota counts the sources until the switch, and then the targets. A proposer that finds an excess lists the others in
`quota_exempt_stripe_ids`, and `Apply` checks and subtracts each. A counter of replaced bytes would have needed a migration, and a number from the proposer could be outdated.

**Cost.** Only a reservation near the quota reads those stripes, at most 4,096 of the owner's site. `usage` can show more than the quota until they are deleted.

**Test.** `TestQuotaCountsCompactedDataOnce`.
