# The second of two restores undoes transfers and an `unpublish`

**Found by** an independent test of restores (a model).

**How it showed.** Every replica was lost. An older backup, which lacked the names, was restored, and then a newer one.
Former owners read their names again, and an unpublished collection was served.

**Cause.** The restore skipped each change of the directory up to the index of the newest replica. That replica stemmed
from the older backup, so it had a higher index, but had never applied them.

**Fix.** A change is skipped only if the name's history has it, or a later one of its kind.

**Still open.** If neither restore has a replica, the agent registers the collection under another ID after the first.
The directory lists a transfer between the restores under that ID, which the newer backup lacks. The agent's
[lookup](restore_republishes_later_collection.md) finds the transfer, but an agent cannot change an owner. The name, or
its hash, in the directory would reveal names and owners to every member. What is left to try is a new field in which
the agent's registration names the earlier ID; it was not built.

**Tests.** `TestRestoreRepeatsOnlyTheNameChangesThatNoReplicaHasSuperseded`, and in `test/reproductions/access/`:
`second_restore_undoes_transfer.py`, and `transfer_between_restores_is_undone.py`, an expected failure.
