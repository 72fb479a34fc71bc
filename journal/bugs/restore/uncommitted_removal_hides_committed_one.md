# In a restore, a deposed leader's uncommitted removal hides a committed one

**Found by** an independent test of the fixes of restores (a model).

**How it showed.** A `project remove` timed out at a leader that was cut off, and the others committed one of another file. After the
former leader's site had restored a backup, a new member read that file.

**Cause.** Both removals had the same project version. The reset replica was carried over first, and a version that exists is skipped.

**Fix.** A running core with a committed entry of a later term has every committed entry of the reset replica, so the restore takes no
removals, transfers or other records of `access` from the latter.

**Tests.** `TestUncommittedRemovalDoesNotHideACommittedOne`, `test/reproductions/access/uncommitted_removal_hides_committed_one.py`.

**Since version 4**, `TestUncommittedCommandsOfADeposedLeaderHideNoRestriction` replaces the script.
