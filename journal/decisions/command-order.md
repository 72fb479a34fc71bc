# Repeated and late commands

## The problem

Six reproductions showed one mistake. A proposal in a stalled link commits after its client has failed over or given
up, and after the user's next command: `unprotect` after `--undo`, `publish` after `unpublish`, `site leave` after
`site resume`. A request ID rejects the duplicate, but not a first delivery.

## Options

| Option | Outcome |
|---|---|
| A deadline in each proposal | Safety would depend on clocks that may differ by 11 minutes. Not built |
| An expected version in each command | Thirty commands, each with its own state, and a write for each that changes nothing. Not built |
| One mark per collection or project | A removal would be stale after any addition, so a busy project could delay a revocation without bound. Not built |
| Marks per object and subtree, checked by the applier | Chosen; docs/consensus.md has the rules |

The first design differed in four ways:

- It took the read index from the profile's last write. Administrators' profiles record none, so most of their
  commands would have committed twice. The client now asks its core first. Any committed index is safe, so that needs
  no majority.
- The client took a new ID after each rejection. A command that had been applied and then undone would have been
  applied again. The ID now stays, the log remembers the call's first accepted proposal, and an opposite mark after
  that one fails the command.
- Every batch marked, so a long `unprotect` would have kept an `--undo` stale until it ended. Only the first does.
- A handler that finds its work done, such as a repeated `project tag`, proposes nothing. The interceptor now commits
  the marks for it.

A stale command competes with every conflicting one that commits during its next attempt, so two managers who kept
granting each other could have blocked the owner's `revoke`. The log cannot tell such a call from an abandoned one. A
revocation or removal therefore skips its checks after eight rejections. If that very attempt is then delayed, it can
only take access away.

## Evidence

The consensus simulation ran 300 seeds of 200 opposed commands on four objects, with failovers every 500 ms and random
timeouts. No command overrode a later one. Of 60,000, 43,836 were acknowledged and 263 failed as superseded; the rest
timed out. Without the order, the first seed already shows overrides. On real processes, six writers that release,
undo, add, remove and protect their own directories of one collection and project all succeed (`TestCommandOrder`).

## Cost

- One round trip to the nearest core per command, and one more commit after a concurrent command on the same object.
- Marks are never deleted: 17 bytes of key and value per object and per directory above it. A call with over 128 paths
  marks at most 128 of their ancestors instead.
- A retry that finds its opposite exits 1, where it used to exit 0 and win.
- Marks need federation version 3. Before that, only the new request IDs apply.
