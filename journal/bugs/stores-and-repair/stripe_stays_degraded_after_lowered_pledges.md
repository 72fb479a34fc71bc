# A stripe stays degraded after its spare sites lower their pledges (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** Both spare sites of a stripe lower their pledges, and a site with a group is lost. No command restores the margin, although new writes still get a full one.

**Cause, inferred.** The remaining sites have room only for a narrower layout. Repair keeps a stripe's layout, and compaction does not select a stripe for its lack of a target.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/stripe_stays_degraded_after_lowered_pledges.py`, which is expected to fail.
