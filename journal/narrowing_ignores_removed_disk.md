# A narrowing exits 0 while a removed disk holds a fragment outside the region

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. A disk outside north is unmounted, its fragment is rebuilt, and `disk remove` runs.
Then `protect --region north`.

**Expected.** exit code 4, as without `disk remove`.

**Got.** exit code 0, and the fragment is on the unmounted disk. If the disk is mounted again at its configured path
first, no fragment remains (1 run).

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/state/durability/sites.go:159 drops the disk's queued deletions, which summary.go:177
takes as confirmed. Inferred.

**Same mistake elsewhere.** none found.

**Status: open.** No fix has been tried yet. Suggested: partly possible: no software can erase a detached disk.
`disk remove` can refuse a disk with queued deletions unless its administrator attests the erasure with a flag,
which is audited.

**Test.** `test/reproductions/placement/narrowing_ignores_removed_disk.py`, an expected failure.
