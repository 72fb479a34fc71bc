# Repair evicts nothing from full disks (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** The repair of one loss fills the disks of a region's only spare site. After a loss inside the region, its stripes stay at margin 1. If the pledge is the limit instead of the disks, repair makes room.

**Cause.** `ListFullStores` looks only at disks that can store, which a full disk cannot.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/repair_does_not_evict_from_full_disks.py`, which is expected to fail.
