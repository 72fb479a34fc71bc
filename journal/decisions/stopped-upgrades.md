# Federations of versions 1 and 2 stop to upgrade

**Problem.** There were 107 conditions on the federation version outside the state machines, and about 30 fallbacks for peers
that lack a method. Each new feature had to work in three modes, and the redesigns of restores and links would each have needed
a second implementation. One leak, [`--region` through 35c7da3](../bugs/regions/old_client_sets_no_region_rule.md), had no fix while that release was served.

**Options.**

| Option | Result |
|---|---|
| Keep running beside every release | Rejected for the reasons above |
| Make 6960906 a mandatory intermediate release | It would also remove about 500 lines of `Apply` rules, but stored data of 35c7da3 would no longer open in one step |
| Migrate the replicas offline | Unsafe: the state database has no write-ahead log, so a killed core replays its Raft log under the old rules, and replicas migrated at different indexes would fork |
| Replay, replicate and activate, and serve nothing else | Chosen |

**Design.** Two checks replace the conditions. `core.checkActiveVersion` refuses each method that the activation does not need,
while any group of the local replica is below version 3. It tests the replica rather than the directory, because the shards
activate after `access`. The transport refuses a peer that declares a version below 3, in both directions. Only a core still
connects to such a site's node, so that `status` can name it. The loops that propose wait for the same condition.

**What had to stay.** `node declare-lost` needs store reports, the marking of silent stores and the copy of the directory in
`durability`; a renewal needs a gateway's instance epoch under version 2, and none under version 1. Those keep their conditions.
So do the formats of keys and disk labels, because all sites can go back until the activation.

**A wrong guess.** I expected the agent's cached directory to name the active version. An agent of 6960906 caches every directory
as version 2, so that cbb6760 could start on it. A new agent would thus have written record format 1 until its first refresh.
It now always writes format 2.
