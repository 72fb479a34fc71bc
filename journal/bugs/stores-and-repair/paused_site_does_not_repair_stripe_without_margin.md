# A paused site does not repair a stripe without margin (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** Two sites of a stripe are away, and a disk fails at a third, which has paused repair. The fragment is not rebuilt, although a pause is documented not to hold back such a stripe.

**Cause.** `isRepairPaused` exempts by the scan's priority, not by the stripe's margin. A group that lacks one fragment is always in the scan `priorityLocal`.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/paused_site_does_not_repair_stripe_without_margin.py`, which is expected to fail.
