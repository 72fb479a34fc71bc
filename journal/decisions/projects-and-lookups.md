# Staged project items, and lookups that never wait for a shard

## Projects

**Problem.** A project of a million files must be built in seconds, granted and revoked in constant
time, and a revocation must not queue behind a 50-million-file rescan in a shard.

| Option | Log bytes for a million files (calculated) | Cost |
|---|---|---|
| Items in the access group | 66 MB, ahead of every revocation | The small group stops being small |
| The client or core sends the items to the shard | 66 MB to each of 13 replicas | The leader's uplink: about 7 s at 1 Gbit/s |
| A pin is (prefix, shard index), and a change copies the old entry first | Under 1 KB | Every change must look for covering pins, so the hot path pays for the cold one |
| **The state machine copies runs of entries** | About 120 commands of 100 bytes | One write per item at each replica |

Only the last was built. One replica stages 770,000 to 870,000 files/s.

A cursor in the shard would make each command depend on the previous result: 13 round trips for
200,000 files. Instead the core cuts the subtree into ranges from its own replica and pipelines them.
That replica may be stale, so the plan is only a hint: a command copies whatever its range holds, up
to twice the planned bytes, and reports where it stopped.

Each attempt has a new stage ID. Deriving it from the request ID looked simpler, but a retry would
then rewrite items of a stage that is already published, and change a project without a new version.

Removals are stored by version, not by path. The first sketch kept the latest version per path, which
cannot answer "what did this removal cover" when the request is retried. A mistyped path in
`project remove` must fail, or the user believes a file is revoked, and a rerun must succeed. The
first rule, "an earlier removal covers the path", accepted any typo beneath a directory that had been
removed and added again. The rule is now "some published item, removed or not, is within the path".

Pruning deletes items of stages that were never published. A timeout alone would let a paused core
publish a stage with holes, so the pruner first fences the stage with an access entry.

## Refusals

**Problem.** A collaborator runs `ls` right after `grant` returns at another site, and the local
replica is a few milliseconds behind.

The starting design answers "not found" from local state for up to 15 s. Here every refusal of a name
is confirmed by a linearizable read, which costs a round trip only on failures. An absent *path* stays
local, because lookups of absent files are ordinary traffic; it has the 15 s rule.

`Authorize` does the reverse of a full linearizable read of three groups. Entitlement depends only on
access and on the items that access names, and "this stripe holds this version" never becomes false
for another reason than deletion. So a local yes from the shard or durability is accepted, and only a
no is confirmed. A site whose index is minutes behind then forwards only what it cannot prove.

The first version let a restarted core answer lookups from its disk at once. With an old disk that
lists files for a revoked user, so a group now serves nothing until it has been confirmed once.

The CPU time of lookups is in [index-cpu.md](index-cpu.md).

## Publishing

The core validates a batch once and logs it prefix-compressed in the stored encoding (66 bytes for an
entry with a 70-byte path), so the replicas decode no message per file. An entry takes 72 bytes on
disk at 50 million entries, against a target of 100.

The first pipeline proposed all pending batches again when a change of leader reordered them. The
consensus layer turned out to keep one node's proposals in order, so that code was removed.
