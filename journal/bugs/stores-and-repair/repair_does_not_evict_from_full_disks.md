# Repair evicts nothing from full disks

**Found by** a tester (a model), on 359f116d.

**Symptom.** The repair of one loss fills the disks of a region's only spare site. After a loss inside the region, its stripes stay at margin 1. If the pledge is the limit instead of the disks, repair makes room.

**Cause.** `ListFullStores` looks only at disks that can store, which a full disk cannot.

**Fix.** It counts every working disk that is not slow. The stores that a drain withholds are marked as slow in the scheduler's table, so that nothing is evicted from them.

**Cost.** If other files fill the disks, repair may evict every group of the store without making room.

**Test.** `TestGroupsAreEvictedFromFullDisks` and `TestNoGroupIsEvictedFromSlowDisksOrAPausedSite`.
