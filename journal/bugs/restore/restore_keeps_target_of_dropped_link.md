# After a restore, a target outlives its last link

**Found by** an independent test of the operator's tools (a model).

**How it showed.** An update dropped one of two links to a target after the backup. After `core restore`, the removal of the
other left the target shared.

**Cause.** The restore hid the dropped link, but kept its record.

**Fix.** The restore's stage reduces each chain to the part that the surviving replica still has, and hides the targets that
no link then needs.

**Tests.** `TestRestoreForgetsTheLinksThatItHides`, and `test/reproductions/access/restore_keeps_target_of_dropped_link.py`.

**Since version 4**, `TestTargetsOfLinksThatWereDroppedAfterTheBackupLeaveTheProject` replaces the script.
