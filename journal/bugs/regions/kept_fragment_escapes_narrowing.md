# A store confirms the deletion of a fragment that it keeps

**Found by** an independent test of the core (a model).

**How it showed.** Two disks failed, and their group was rebuilt at another site. One returned while that site was away. A later
`protect --region` exited 0 while that disk, outside the region, still had its fragment.

**Cause.** The store rightly kept what might be the only copy, but confirmed its deletion. The log then had no record of the file.

**Fix.** From version 3, the deletion stays queued while its group is unavailable or unconfirmed at its new store. The store lists
the queue with a cursor for each disk, since such deletions would otherwise fill every page and block the others. It checks them
again every 3 s, or less often if there are over 600. A file that is kept only because of a restore is confirmed as before.

**Cost.** A narrowing, the removal of that disk and a leave of its site wait until the group is available again.

**Tests.** `TestDeletionOfAKeptFragmentStaysQueued`, `TestListingOfDeletionsResumesAfterEachDisksCursor`, and
`test/reproductions/placement/kept_fragment_escapes_narrowing.py`.

**Regression test.** `TestNarrowingWaitsForAKeptFragment` in `test/regressions`.
