# One cut link delays the activation of a version

**Fixed** by the [relay between cores](../../decisions/core-relay.md). **Found by** an independent test of the operator's tools (a model).

**How it showed.** Five sites upgraded from cbb6760 while one link was cut. 45 s later version 2 was still active, and `status` at a third
site named nothing that it waited for.

**Cause.** A core ends its rollback only after its own probes of all sites, and the leader waits for every core.

**Fixed part.** `status` names each core that has yet to reach every site.

**Another option.** A core could trust a peer's probes, but one whose link to a leader is
cut also has a stale list of its own stores, and an activation that misses a store cannot be undone. That was not built.

**Tests.** `TestCoreThatHasNotEndedItsRollbackIsNamedAsABlocker`, and `TestCutLinkDoesNotBlockTheActivation`.
