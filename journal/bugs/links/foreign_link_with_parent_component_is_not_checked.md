# The target of another owner's absolute link with `..` after a link is not checked

**Found by** an independent test of recent fixes (a model).

**How it showed.** With `results/table -> ROOT/current/../table` and `current -> runs/v1`, a manager's protect of `results` exited 0,
although the pinned `runs/table` had no copy.

**Cause.** The client removed `current/..` from the text before it resolved links.

**Fix.** [The owner's agent resolves such a link](foreign_link_to_root_is_not_checked.md).

**Test.** `test/reproductions/loss/foreign_link_with_parent_component_is_not_checked.py`.

**Since version 4**, `testForeignProtectResolvesAbsoluteLinks` replaces the script.
