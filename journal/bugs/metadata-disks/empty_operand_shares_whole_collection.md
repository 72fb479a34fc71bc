# An empty operand shares a whole collection

**Found by** an independent test of the clients (a model).

**How it showed.** `project add study --collection survey "$UNSET"` exited 0, and shared all of `survey`.

**Cause.** The command joined the collection and the empty operand into `survey:`.

**Fix.** `project add` and `project remove` refuse an empty operand with exit code 2.

**Tests.** `TestEmptyOperandIsRefused`, and `test/reproductions/access/empty_operand_shares_whole_collection.py`.
