# A late `project add` follows a removal that also names another collection

**Found by** an independent test of the core's fixes (a model).

**How it showed.** The first `project add` of a collection timed out in a stalled link. A `project remove` of it and of
another collection's file exited 3. The link recovered, and a member read the first collection.

**Cause.** The fix of [list_header_cancels_whole_removal](../projects-and-snapshots/list_header_cancels_whole_removal.md) left the absent
collection out of the proposal, so the log [marked no absence](refused_removal_fences_nothing.md).

**Fix.** The core first proposes the whole removal, and omits the absent collections only after the rejection.

**Tests.** `TestCommandOrder`, and `test/reproductions/access/partial_removal_fences_nothing.py`.
