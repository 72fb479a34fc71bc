# A restore without a flag discards a saved copy, after a cut link and a restart of the gateways

**Found by** an independent test of the operator's tools (a model).

**How it showed.** A site was cut off from the leader of `durability` during a `protect`. All cores stopped and the gateways
restarted. That site restored its own stale backup with exit code 0, although six stopped cores had the copy.

**Cause.** A replica counted as current unless a witness knew something later. A restarted gateway knows nothing, and still
answered for its stopped core.

**Fix.** A replica is current only if every majority of the voters includes one whose entries are known: from its replica, or
from a gateway that has watched its own core since its start. What another site's core tells a restarted gateway does not
count, since that may be the stale one. This replaces the rule for sites that were away.

**Cost.** After such a restart, enough cores must run to confirm a replica, or the restore needs
`--allow-unknown-restrictions`. Gateways of earlier releases confirm nothing.

**Tests.** `TestReplicaIsCurrentOnlyIfEveryMajorityHasAWitness`, `TestOnlyTheOwnCoreGivesTheFirstCommandIndex`, and
`test/reproductions/loss/restore_takes_replica_behind_cut_link_for_current.py`.
