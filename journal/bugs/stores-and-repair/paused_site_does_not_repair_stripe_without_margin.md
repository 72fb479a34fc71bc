# A paused site does not repair a stripe without margin

**Found by** a tester (a model), on 359f116d.

**Symptom.** Two sites of a stripe are away, and a disk fails at a third, which has paused repair. The fragment is not rebuilt, although a pause is documented not to hold back such a stripe.

**Cause.** `isRepairPaused` exempts by the scan's priority, not by the stripe's margin. A group that lacks one fragment is always in the scan `priorityLocal`.

**Fix.** The exemption counts the stripe's unreadable groups, in every scan.

**Cost.** None beyond the documented writes.

**Test.** `TestSchedulerFindsEveryRepairOfAnExhaustiveSearch`.
