# A narrowing exits 0 while deletions from version 1 are queued outside the region

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. Under 35c7da3, a stripe expires while a store outside north is down. Upgrade, with one
of its disks unmounted. Under version 2, `protect --region north`.

**Expected.** exit code 4, as for a stripe that version 2 deleted.

**Got.** exit code 0, with three fragments outside north: one on the unmounted disk, and two because of
upgrade_fails_disks_with_pending_deletions.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/state/durability/summary.go:119 keeps no summary under version 1, and the migration
(:95) scans only live stripes. Inferred.

**Same mistake elsewhere.** none found.

**Status: open.** No fix has been tried yet. Suggested: possible. The collection of such a deletion is unknown, so
let a narrowing wait for every deletion without a summary that is queued at a site outside the region.

**Test.** `test/reproductions/placement/narrowing_ignores_deletions_queued_by_version_1.py`, an expected failure.
