# One function decides whether a copy protects its file

**Problem.** Five places defined a usable copy. Tags, `verify`, `du` and `find` accepted copies that were unstable, unverified, lost or
released by a prune, and labs delete originals on their results.

**Design.** `copystate.Classify` maps five facts to one state. Listings send the facts in their entries, and the client, `verify`, tags
and the core's filter classify those. Totals classify the same facts without an entry.

| Question | Options | Chosen |
|---|---|---|
| What `Entry.durable` means in messages | Clearing it would make agents upload kept copies again, and `project add` refuse pruned ones | It still means that the copy can be read and pinned. The client's `Durable`, and `durable` in JSON, are the classified state |
| An unverified copy | Counting it as durable needs no change, but then `find --unprotected` is empty after a failed `protect` | It is not durable, and has its own field |
| Lifetimes in a fetch | They need a scan of the snapshots' entries | Only `verify` asks for them, so a fetch costs what it did |
| The cache of totals | A prune writes no copy, so it marks no chunk | A count is valid for one set of pruned snapshots, and is not reused if a file of it has only pruned ones |

**Cost.** Each `du` reads the collection's list of snapshots. The first after each prune counts every file again, and reads the entries too.
Neither was measured. Clients of earlier releases keep their own definitions.

**Tests.** `TestEveryQueryAgreesOnTheStateOfACopy`.
