# After a restore, a root rule unrelated to the new region failed every protect

**Found by** an independent test of recent fixes (a model), as a lead.

**How it showed.** A collection in valley with the root rule north was unpublished, and a restore lost it.
`publish --region south` exited 0, and each `protect` exited 6.

**Cause.** The fix of [restore_repeats_region_of_lost_collection](restore_repeats_region_of_lost_collection.md) kept the
agent's record of the rule if the new region was inside the collection's. It also deleted the record before the
registration, so a failed publish lost the rule; only the package test shows that.

**Fix.** A publish also deletes a recorded root rule that is unrelated to its region, unless the core has that rule. It does
so after the registration, and a repeated publish completes an interrupted deletion. A core that has the rule still refuses
this publish.

**Tests.** `TestPublishOfALostCollectionInAnotherRegionDeletesItsRecordedRule`,
`TestRepeatedPublishDeletesARecordedRuleOfAnUnrelatedRegion`, and `test/reproductions/hang/restore_repeats_rule_of_sibling_region.py`.
