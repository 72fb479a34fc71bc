# A second restore cancels the removal of a disk

**Found by** a review of the fixes of restores (a model), and reproduced on real processes.

**How it showed.** A backup from before a `disk remove` was restored without a replica, and then a backup from after it.
The disk was in use again, although nobody had cancelled its removal.

**Cause.** The second restore took a disk in use in the newest replica for a cancellation. That replica had never had the
removal.

**Fix.** A replica cancels a removal only if its history continues the backup.

**Cost.** A cancellation that only another history has must be repeated.

**Tests.** `TestOnlyAHistoryThatHadARemovalOfADiskCancelsIt`, and
`test/reproductions/placement/second_restore_cancels_disk_removal.py`.

**Since version 4**, `TestSecondRestoreKeepsTheDiskRemovalOfItsBackup` replaces the script.
