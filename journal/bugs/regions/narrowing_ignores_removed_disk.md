# A narrowing exits 0 while a removed disk holds a fragment outside the region

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. A disk outside north is unmounted, its fragment is rebuilt, and `disk remove` runs.
Then `protect --region north`.

**Expected.** exit code 4, as without `disk remove`.

**Got.** exit code 0, and the fragment is on the unmounted disk. If the disk is mounted again at its configured path
first, no fragment remains (1 run).

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** The removal of a failed disk dropped its queued deletions, which a narrowing takes as confirmed.

**Fix.** From version 3 on they stay queued. If the disk is outside the region and has a deletion of a stripe with the
data, the narrowing exits 4 and names it, until its administrator attests the erasure with `disk remove --erased` or
`disk replace --erased`. Refusing the removal was rejected, since it would have broken the replacement of every dead
disk.

**Cost.** The records of the deleted stripes of such a disk stay until the attestation. Nothing is known of disks that
were removed before version 3.

**Test.** `TestNarrowingWaitsForTheErasureOfARemovedDisk`, and the script of this name in `test/reproductions`.

**Regression test.** `testNarrowingWaitsForRemovedDisk` in `test/regressions`.
