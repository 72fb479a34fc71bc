# `project add --snapshot` omits a link's target whose original is deleted

**Found by** an independent test of the clients (a model).

**How it showed.** With `--links content` it exited 0, warned that the target "does not exist", and pinned a dangling
link, although the snapshot had the target.

**Cause.** The agent resolves links in the present file system.

**Fix.** It also returns where a dangling chain would end, and the core looks for that path in the snapshot. A target
that has been excluded since stays out.

**Cost.** Without `--links`, such a link is now refused like any other whose target the project lacks.

**Tests.** `TestSnapshots/dropped`, `test/reproductions/wrong/snapshot_addition_omits_dropped_link_target.py`.
