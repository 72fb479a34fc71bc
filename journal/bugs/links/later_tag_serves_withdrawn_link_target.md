# A later tag of a frozen project serves a withdrawn target

**Found by** an independent test of the clients (a model).

**How it showed.** A link was withdrawn from a frozen project. A tag that was created afterwards served its target again.

**Cause.** The withdrawal of a target named the frozen project and each tag that existed.

**Fix.** Each tag [derives the targets](link_withdrawal_breaks_backups.md) from the withdrawals that apply to it.

**Tests.** `TestSnapshots/unlinked-tag`, and `test/reproductions/access/later_tag_serves_withdrawn_link_target.py`.
