# Testing a release against its predecessor's state and log

## Problem

The only archived federation held one saved project, so an upgrade could lose a hold, a version or a
log unnoticed. Nothing at all noticed a change to `Apply`, which forks the replicas of a mixed federation.

## The fixture

The released binary writes six sites, one of them lost, and its own output is stored with them (1.3 MB).
Four things would not have survived an archive or the years:

| Obstacle | Choice |
|---|---|
| A collection's root is in the replicated metadata | One fixed directory, under the lock of the fixed subnet |
| An archive cannot restore a ctime or an inode number, so the agent would rightly hash every file | The test replaces those two fields in the cache. One file gets other bytes, so hashing it shows in the listing |
| S3 keys last 90 days at most, and their version log with them | The key is derived from the gateway's signing key for 90 years. The released gateway accepted it and wrote the log |
| Certificates last 90 days | Nothing: nodes and profiles renew after expiry. The test passed with every clock 15 years ahead |

The gateway's self-signed S3 certificate ends the fixture's life after 20 years.

## The replay

Real processes logged 357 commands, nearly all accepted, and never several kinds, such as `adopt`,
`sign_in_user` and `prune_items`. Ten schedules of the durability simulation add 5,022 commands. Rejections
come from probes: logged commands with mutated fields, applied to a copy of the state at some position.
A probe is kept if its error text, changed tables or mutated field is new, or if it reaches a new statement.

| Recording | Statements covered, of 2,387 in the functions of `internal/state` that the replay enters |
|---|---|
| 200 attempts for each command | 2,159 |
| 3,000 attempts, renamed sites, a longer scenario; 32,728 probe commands | 2,185 |
| Also guided by statement coverage; 33,099 probe commands | 2,188 |

Of the other 199, 154 only pass on a storage error. Size limits and the refusal for lack of repair room
are among the rest. The replay covers 56% of all of `internal/state`, which also holds readers, planners
and test drivers. It takes 2 s for each version.

- Probes are stored, not generated by the test. Mutations follow the schema, so a new field would change them.
- A digest of the final state alone misses records that come and go, such as sessions, and names no
  cause. So each command's changed keys are hashed too, in one line for each kind of command.
- A new federation starts at the newest version and logs no activation, which the check for missing
  kinds showed. So a version's recording also activates it at the end of the previous version's logs.
- The recorder requires that each log replays to the key space that the real core stored. The replay was
  also compiled in the source of 35c7da3, where it gave the digests of version 1.
- Two recordings of version 4, with all probes and with a fifth, never ended. The stack of the first was in `scanCollectionRegions`, whose next
  key wrapped around after the largest collection ID. Only a mutated command has that ID. The scan now ends there.
