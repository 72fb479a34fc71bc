# A stripe stays degraded after its spare sites lower their pledges

**Found by** a tester (a model), on 359f116d.

**Symptom.** Both spare sites of a stripe lower their pledges, and a site with a group is lost. No command restores the margin, although new writes still get a full one.

**Cause, inferred.** The remaining sites have room only for a narrower layout. Repair keeps a stripe's layout, and compaction does not select a stripe for its lack of a target.

**Fix.** A compaction plan first looks for a stripe with a group in a store that repair has given up, for which no site and no exchange is legal.
If a trial shows that the remaining sites accept a stripe of that size, the owner's agent rewrites it from its fragments. The search costs nothing unless such a store has groups and none of them is being rebuilt.
It then reads one key for each stripe of the collection.

**Cost.** The whole payload crosses the owner's link twice, and may take more space until a later compaction widens it. A stripe that evictions could have repaired may be rewritten too.

**Not covered.** The agent must run, and looks for work every 10 minutes. A leaving site's stripes are not rewritten.

**Test.** `TestStripeWithoutATargetIsRewrittenInANarrowerLayout`.
