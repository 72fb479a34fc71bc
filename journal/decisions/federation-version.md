# Federation version and divergence detection

## The problem

Three failures of 35c7da3 showed that no stored state or command could change safely:

- One site on a build with a higher `durability.FormatVersion` stamped it on every command, and the other
  cores exited.
- An unknown `access` or `index` command was an ordinary rejection, so a revocation forked the replicas.
- With one extra rejection rule at three of six cores, every `protect` said "Saved", stores deleted 48 of
  72 fragments, and `fsck` exited 0.

## Declaring versions

gRPC metadata would cover neither bulk requests nor the relay, and is known only after a call. ALPN
suffixes cover every protocol, cost no round trip, and tell a client the server's version even when the
call is refused. A released server ignores protocols that it does not know. So the probe of a gateway or
store is a plain health check, and no node needed a new call.

## Keeping an old core from the activation entry

The plan was that nobody sends entries to an older core "from the activation entry on". A leader has
that entry in its log before it knows whether it will be accepted, so the rule needs a moment at which
to start:

| Option | Outcome |
|---|---|
| Refuse old cores once the own identity record is raised | Cuts off a site that goes back in time, although nothing is active |
| Refuse them once the entry is applied | The entry itself can reach an old core, which rejects it as unknown and forks |
| Make the entry undecodable to an old core | Chosen. The released applier returns an error for bytes that are not protobuf, and exits |

The refusal at connections stays, for the message. The cost: an old lost site that returns between the
leader's check and a rejected activation entry exits at that entry, and must upgrade.

## Telling a lost site to upgrade

The released core drops the error of `ReturnSite`, and its own `status` is answered by itself, so
neither shows the message. Its administrator gets it from `site resume` and from every command that
reaches another core, and the other sites see it in `status` and in their logs.

## The initial digest

The design has the activation entry digest the whole state. A shard of the full-size index has 112
million entries, and would apply nothing during that scan. Instead, each step entry adds the next 2 MiB at
its own log position. A key that differs is either still different at its step, or was overwritten, and
that write is in the hash. Deletions wait for the last step.

## The hash

A sum of xxHash64 within an entry, chained between entries. The sum makes the order of one entry's writes
irrelevant, so iterating over a map cannot raise a false alarm. A cryptographic hash would buy nothing,
since sites are trusted.

Before the activation the hash counts as 0. My first version had no hash there, so a replica that had
already forked, and therefore rejected the activation, would never have been reported.

## Where deletions wait

The design puts the check in what a core shows to a store. `ListDeletions` is also how a store becomes
ready, so waiting there would stop reads from a restarted store during a mismatch; it returns an empty
list instead. The wait is in `GetStripe`, whose view justifies every removal, including those of
reconciliation and of a write that replaces another generation. With 16 stripes at a time, a wait of one
round trip would limit deletions to a few hundred a second, so a page's stripes wait together.

## "Saved"

The design stops saves after a mismatch is known. The result of a command comes from one replica, though,
so a leader in the minority could confirm a commit that most voters rejected. A commit now waits for a
majority's hash, which costs one more round trip at the end of a `protect`.

## Sides

"Not confirmed by a majority" would silence both halves of an even split, and revocations must continue.
Counting only reachable voters lets the sides swap when two cores of the larger one stop. A voter
therefore counts for a side if it is known to have agreed after the divergence, or is reachable and not
known to differ. Mismatches are stored with the replica, so that `core reset` clears them and a restart
does not. A site that merely becomes lost after the grace period does not clear one: it may be the right one.

## A trial from the documents

A model that had not written the code upgraded seven sites under partitions, pauses and downgrades. It
found no fork, lost fragment or false mismatch, and these faults:

- With three sides of 3, 2 and 2 voters, every core counted more opponents than allies, so none answered,
  not even `status`. A core now compares its side with each opposing side, from their reports.
- A reachable core that could not catch up blocked deletions, and nothing named it.
- An old gateway after the activation was refused by everyone, and invisible in `status`.
