# After `core restore`, `site leave` permits erasing preserved fragments without any approval

**Found by** an independent test of the design (a model).

**How it showed.** After `core restore`, `site leave` permitted erasing disks with fragments that only a later backup
names, without any approval.

**Cause.** A leave and the removal of a disk counted only the bytes that manifests reference.

**Fix.** Both wait until the restore is released, and name the command for that. A failed disk can still be removed. The
stores' counts of preserved fragments are not used, because they are in memory and absent until a reconciliation. An
expulsion does not wait: it erases no disk, and must end access promptly.

**Cost.** Every restore needs `stripe approve-release` before a site leaves or a working disk is removed, even if
nothing was preserved.

**Test.** `TestWorkingDiskIsRemovedOnlyAfterTheReleaseOfARestore` and `TestLeaveWaitsForTheReleaseOfARestore`.
