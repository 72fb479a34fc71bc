# A restore reverts a pledge, a repair budget and the removal of a disk

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After the restore of an earlier backup, a site had its former pledge and `--repair-mbit`. A disk of
which `disk remove` had said that it can be erased took new fragments.

**Cause.** The restore took only restrictions of access from the surviving nodes.

**Fix.** It takes the pledges and rates from the newest directory. From the newest replica it takes the removals of
disks, their cancellations, and `node declare-lost`. A removed disk that the backup knows is evacuated again, and not
forgotten, because the backup's manifests may name it.

**Cost.** Such a disk is listed as `evacuating` while it is attached, until `stripe approve-release`.

**Limit.** Only replicas record disks. A running core of an earlier release does not send them.

**Tests.** `TestRestoreKeepsLaterLimitsOfASite`, `TestRestoreKeepsLaterRemovalsOfDisksAndLossesOfStores`,
`test/reproductions/placement/restore_reverts_pledge_and_disk_removal.py`.

**Since version 4**, `TestPlansAndLimitsOfSitesThatFollowTheBackupAreRestored` replaces the script.
