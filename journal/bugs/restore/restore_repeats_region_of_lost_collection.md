# After a restore without a replica, a replaced region still fails every protect

**Found by** an independent test of the fix of [restore_repeats_replaced_region](restore_repeats_replaced_region.md) (a model).

**How it showed.** A collection without stripes moved from north to south, and each `protect` exited 6. Either the restore
had lost the collection before that move, or its backup had the rule north from before the move.

**Cause.** The publish of a lost collection kept the agent's record of the rule. A publish also replaced no rule if the
collection had the requested region already.

**Fix.** The first deletes that record. The second replaces a rule that is unrelated to the collection's region, so the
owner can repeat `publish --region`; `protect` exits 6 until then.

**Tests.** `TestPublishOfALostCollectionInAnotherRegionDeletesItsRecordedRule`,
`TestRepeatedPublishReplacesARestoredRuleOfAnUnrelatedRegion`, and
`test/reproductions/hang/restore_repeats_region_of_lost_collection.py`.
