# A disk's removal blocks the local repair of another disk (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** A disk fails during a `disk remove` at the same store, which has one spare disk for each group. In a region without a spare site, the groups stay without local parity.

**Cause.** `PlanLocalMove` needs spare disks for the failed and the evacuating fragment at once, and otherwise moves neither.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/disk_removal_blocks_local_repair_of_failed_disk.py`, which is expected to fail.
