# Splitting `durabilityservice`

**Problem.** One struct had 167 methods and 25 fields, so every handler could reach the state of every loop.

**First plan.** `health` below `writer`, `snapshots`, `retention` and `repair`. The call graph did not fit five packages:
all four upper ones propose commands, three authorize callers, and three read or copy manifests. That code would have
gone into `health`, which would have become the old package under a new name.

**Chosen.** Four more small packages: `local` (the replica), `callers`, `manifests` and `backups`. Each package has
its own struct with only the fields that it uses. The controller, the departures and `status` read from all of them, and
stay in the parent.

The gRPC services do not follow these lines: `Durability` has calls in three packages, and released agents fix its
name. The parent therefore embeds all handlers in one struct. Forwarding methods were the alternative, at three lines
for each of about 50 calls. The cost of embedding is that a missing handler compiles; `TestEveryCallRefusesOtherRoles`
fails for it.

The packages take each other's concrete types. Each has one implementation, and the tests run on a real replica
(`servicetest`), so interfaces would only have repeated the method lists.
