# After a restore, an update shares a former target again

**Found by** an independent test of the clients (a model).

**How it showed.** A directory had left the project with its link after the backup. After `core restore`, a plain `project
update` mirrored it again.

**Cause.** The restore hid its items, but kept its rule.

**Fix.** See [the target that outlives its last link](restore_keeps_target_of_dropped_link.md). Its rule ends with it.

**Tests.** `TestRestoreForgetsTheLinksThatItHides`, and `test/reproductions/access/restore_shares_target_of_dropped_link.py`.

**Since version 4**, `TestTargetsOfLinksThatWereDroppedAfterTheBackupLeaveTheProject` replaces the script.
