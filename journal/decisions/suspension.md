# A restore suspends access until it is confirmed

**Problem.** A restore merged each kind of restriction from surviving nodes, with a rule for each shape of history. That
caused 58 of the last 200 bugs, and no rule helps if no survivor knows the restriction.

## Where the check is

| Option | Result |
|---|---|
| In each handler | Not built. Every later handler would need it, and one that forgets it leaks |
| In `Apply` | Not built. Reads have no entry, and `durability` and the index shards cannot read `access` |
| In the catalog's resolution of a name | Not built. It does not know the path or the purpose, and durable writes bypass it |
| **An interceptor that finds names by the request's field names** | Chosen. A new method is refused by default, and exemptions are one table |

Within a history a suspension only ends. So the check reads the local replica, and only a refusal costs a linearizable read.
Three paths would have passed it unchecked: lookup connections, which are not gRPC; requests that a lagging core forwards;
and a core that is still empty, whose handler waits for the state after the check has seen none.

A restore writes only the directory. A name is suspended if its ID is below the history's first index and it has no
confirmation under that index, so the next restore voids all confirmations and approvals without a write.

## Decisions

- **A partial listing is refused.** Omitting a suspended collection would let `aws s3 sync --delete` remove its files. A
  project lists every collection that it has ever had, so the check also looks for a readable item. Otherwise removing a silent
  owner's files would not free the project.
- **An administrator's profile cannot add a gateway before the confirmation.** A new gateway receives the authority's key,
  with which a revived profile could confirm its own site.
- **Users of a suspended site may revoke and withdraw.** A revived thief can thus withdraw files from a tag, which cannot be
  undone. The alternative leaves the users of a lost site unable to withdraw their own files. No copy is deleted before its
  owner confirms.
- **A login's generation is its own log index.** It was the index of the user's last change, so a token redeemed after the
  backup would have yielded a profile that the restore took for an old one.
- **A recorded narrowing that the core refuses does not block the confirmation.** Its remedy is `unprotect`, which needs the
  confirmation. The agent saves nothing at that path, and the output names it.
- **An owner who confirms some names is not silent.** Sites could otherwise confirm what the owner has left out on purpose.

## What the tests found

- The first design began the agent's recorded narrowings again, but repair obeyed only rules that were also confirmed. So a
  confirmation let repair leave the region. `TestRepairKeepsToARegionThatIsRepeatedAfterARestore` failed until pending rules bound too.
- A gateway first refused new S3 keys by its cached directory. In one run it had not yet learned of the restore, and issued
  keys that the cores would refuse. It now names the user to a core, which applies the same check as to every call.
- Five rules were removed together from one build, and each failed its own test in `test/suspension`: the check of lookup
  connections, the skipped sweeps, the refusal of a new gateway, the login's generation, and the repeated narrowings.
- A restore from before a `publish --move` returned the collection to its former agent, which saved a stale root without the later
  exclusions. The new agent cannot repeat the move by itself: after A, B and A again, B would take the collection, and a restore often
  revokes it. So the directory lists moves, and a restore that lacks one unpublishes the collection. A repeated move also overwrote the
  agent's record, and a move back applied an outdated one.
- `project tag --delete` waited for the confirmation, so a deleted tag had to be served before it could be deleted again.

## Limits

- An agent of 6960906 does not know of the suspension. It scans, the core refuses each batch, and that ends its epoch.
- A confirmation by sites asks no agent, so a lost narrowing binds nothing until that agent runs again.
- The former agent of a transferred collection repeats its regions, but not its exclusions, so the restore
  [unpublishes it](../bugs/restore/transferred_collection_lists_excluded_names.md) if those may have changed. No rule below was built:

  | Rule | Why not |
  |---|---|
  | The former agent repeats its exclusions at the confirmation | An owner lists a suspended collection before that. The agent is often gone, and may no longer write the index |
  | The record of the transfer has the exclusions | Every user receives the site registry, and patterns name what they hide |
  | A restore that repeats a transfer deletes the collection's index | Snapshots have the same names, and deleting those loses data |
  | A restore does not repeat the transfer | The collection returns to a user who may have left, and who then reads what its new owner has saved |

## The default confirmation

At first a plain `restore confirm` confirmed every name. It thus revived each revocation and removal that the restore had lost, where the
earlier design had revoked all grants; three tests had to repeat the revocation first, which showed it. Revoking the grants by default
would not cover removed files, and cannot be undone. So projects and shared collections now need `--keep-sharing`. The client makes that
check, which is safe because nothing can be granted or added while a name is suspended.
