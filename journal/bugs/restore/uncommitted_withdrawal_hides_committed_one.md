# In a restore without a current replica, an uncommitted removal hides a contributor's withdrawal

**Found by** an independent test of [an earlier fix](uncommitted_removal_hides_committed_one.md) (a model).

**How it showed.** A `project remove` timed out at a leader that was cut off, and another contributor's committed. All cores stopped, and
the former leader's site restored a backup with both `--allow` flags. The project's owner read the withdrawn file.

**Cause.** Without a running core, the reset replica is carried over. The withdrawal in the gateways' directory had the project version of
its uncommitted removal, and was skipped.

**Fix.** A withdrawal that the project's history lacks, and whose version another change has, gets the project's next version.

An uncommitted change with [the withdrawal's log index](uncommitted_entry_shares_index_of_withdrawal.md) needed another fix.

**Tests.** `TestUncommittedWithdrawalDoesNotHideASealedOne`, `test/reproductions/access/uncommitted_withdrawal_hides_committed_one.py`.

**Since [a restore selects whole groups](../../decisions/restore-selection.md)**, that fix and its test are gone. `TestUncommittedCommandsOfADeposedLeaderHideNoRestriction` has this history.
