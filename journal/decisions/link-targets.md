# Link targets are metadata, with one resolver

**Problem.** The index had only a link's hash. Agents resolved pinned links in the present file system, and the core patched the recorded
chains case by case. Links caused 44 of the last 200 bugs.

## Where the target is stored

| Option | Result |
|---|---|
| In each entry, item, snapshot entry and copy | Not built: four formats change, a packed version has at most 255 bytes, and old snapshots cannot get it |
| One record in the index shard, by collection and hash | Chosen. Everything that has the hash finds it, and a backfill writes one record for each text |

A relative text is stored as it is, since its meaning depends on the link's directory and on the links that it passes through. The agent
translates an absolute one to the root, or says that it is external. A later record never makes an internal link external: after a move of the
root, a pinned link still means what it meant.

References are in two Raft groups, so nothing counts them. The shard's leader deletes a record that two passes, a day apart, found
unreferenced, unless a batch has stored it since the first. The same pass backfills. It reads every entry, item and copy of the collection, and
keeps one hash for each record in memory. Its cost on a large collection was not measured.

## Under version 3, and with an agent of 6960906

The index then has no target, and the core asks the agent for it. The resolver is the same. An agent of 6960906 reports chains but no texts, and a core
may not read content. So the core builds a text with the same chain, and marks it as inferred unless it has the link's hash. That fails for a
link that the origin has lost, or whose target is excluded. A link without a target keeps the chain that was recorded for it.

## Projects

Each change resolves all pinned links in the staged version, and records the chains that differ. That replaced the rules for extending, cutting and
retyping chains. It reads all items of the collection, if the change has a link or the project a target. The recorded chains stay, because a removal must
take effect without a shard.

**Wrong plan.** The first design checked new links in the index alone. By reading: the scan of an addition covers only its paths, so the index can lack a
new target, and the link would be accepted as dangling. It can also have a deleted one, which would be pinned. Scanning every target would hash files that
the owner never shares. So a scanned addition still asks the agent which targets to pin, and the agent runs the same resolver on its file system.

## Targets of version 2

See [links_from_version_2_count_as_named](../bugs/links/links_from_version_2_count_as_named.md).

**Tests.** `TestRandomLinksResolveAsInTheKernel` (1,000 trees, 4,703 links), `TestChainsResolveInTheirOwnVersion`,
`TestLinkTargetStaysWhileAnEntryItemOrCopyHasIt`, `TestLinksResolveInTheProjectBeforeVersion4IsActive`, `TestLinksOfAVersion3AgentResolveInTheProject`.
