# A disk's removal blocks the local repair of another disk

**Found by** a tester (a model), on 359f116d.

**Symptom.** A disk fails during a `disk remove` at the same store, which has one spare disk for each group. In a region without a spare site, the groups stay without local parity.

**Cause.** `PlanLocalMove` needs spare disks for the failed and the evacuating fragment at once, and otherwise moves neither.

**Fix.** If the spare disks do not suffice for both, `PlanLocalRebuild` moves only the failed disk's fragment.

**Cost.** That fragment is written twice if the group then leaves the store.

**Test.** `TestSchedulerFindsEveryRepairOfAnExhaustiveSearch`.
