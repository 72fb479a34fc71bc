# An update that changes no item forgets the links that it checked

**Found by** an independent test of the clients (a model).

**How it showed.** After `project update --links content`, the removal of one link took a target that another needed.

**Cause.** An update without a changed item published no stage, and thus no record.

**Fix.** It also publishes if only the record has changed.

**Tests.** `TestSnapshots/rechecked`, and `test/reproductions/wrong/update_does_not_record_unchanged_link.py`.
