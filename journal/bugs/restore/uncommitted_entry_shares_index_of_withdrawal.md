# In a restore, an uncommitted entry with a withdrawal's log index hides it

**Found by** an independent test of [an earlier fix](uncommitted_withdrawal_hides_committed_one.md) (a model).

**How it showed.** As there, but eight `project remove` commands timed out at the leader that was cut off. After the restore, the
project's owner read a file that another contributor had withdrawn.

**Cause.** Any record of the project's history at the withdrawal's log index counted as that withdrawal.

**Fix.** The record must also have the withdrawal's time. That alone left the script BROKEN, because merged directories kept only one
withdrawal for each index. They now keep each distinct one.

**Tests.** `TestUncommittedEntryAtItsIndexDoesNotHideASealedWithdrawal`, and the script `uncommitted_entry_shares_index_of_withdrawal`.

**Since [a restore selects whole groups](../../decisions/restore-selection.md)**, that fix and its test are gone. `TestUncommittedCommandsOfADeposedLeaderHideNoRestriction` has this history.
