# An unreadable copy shows as durable after a group with damaged rows loses its files

**Found by** a tester (a model), as a regression of [the row masks](damage_in_different_rows_shows_as_lost.md).

**How it showed.** One site was lost, and two others had reported bad sectors in different rows. One of these stores restarted without its
fragment files during a slow repair. Its disks were confirmed, and `ls` and `status` showed two of four unreadable copies as durable.

**Cause.** The reconciliation dropped the fault of every damaged group, although the log now counts on the rows outside the mask. The correction,
which widens the mask, does not run while a repair holds the stripe's lock. The check of recent groups after a claim gap ignored damaged groups too.

**Fix.** Both checks ignore only a group that is damaged in all rows. The reconciliation also drops the fault if the correction has completed,
because the mask is then current. Otherwise a missing fragment that the mask covers would keep its disk unconfirmed until the group is repaired.

**Cost.** Such a returning disk gives no margin to any of its stripes while the repair holds the lock, even if the mask covers the missing fragment.

**Still open.** On disks that stay confirmed, further damage is reported only after the repair has released the lock. A report without the lock
could take the repair's new files for damage, so it was not attempted. `TestRowMaskIsUpdatedOnlyAfterARunningRepair` asserts the limit.

**Tests.** `TestDiskIsConfirmedOnlyIfTheRowMaskCoversItsFault` and `TestAbsentRecentGroupWithARowMaskWithdrawsConfirmations`. Both fail without the fix.
The tester's script failed in 3 of 6 runs before the fix, and in none of 7 after it.
