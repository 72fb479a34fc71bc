# A narrowing exits 0 while deletions from version 1 are queued outside the region

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. Under 35c7da3, a stripe expires while a store outside north is down. Upgrade, with one
of its disks unmounted. Under version 2, `protect --region north`.

**Expected.** exit code 4, as for a stripe that version 2 deleted.

**Got.** exit code 0, with three fragments outside north: one on the unmounted disk, and two because of
upgrade_fails_disks_with_pending_deletions.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** Version 1 kept only the queue entry of a deleted stripe, and a narrowing found deletions only through the
summaries of its collection.

**Fix.** Before it confirms, a narrowing reads the queues of the sites outside its region, and waits for each deletion
whose stripe has no other record.

**Cost.** Such a deletion delays the narrowings of every collection, until its store confirms it, its disk is attested
as erased, or its site is expelled. Each confirmation reads those queues.

**Test.** `TestNarrowingWaitsForTheDeletionsOfVersion1`, and the script of this name in `test/reproductions`.

**Regression test.** `testQueuedDeletionsOutlastUpgrade` in `test/regressions`.
