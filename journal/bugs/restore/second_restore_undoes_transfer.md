# The second of two restores undoes transfers and an `unpublish`

**Found by** an independent test of restores (a model).

**How it showed.** Every replica was lost. An older backup, which lacked the names, was restored, and then a newer one.
Former owners read their names again, and an unpublished collection was served.

**Cause.** The restore skipped each change of the directory up to the index of the newest replica. That replica stemmed
from the older backup, so it had a higher index, but had never applied them.

**Fix.** A change is skipped only if the name's history has it, or a later one of its kind.

**What that left.** If neither restore has a replica, the agent registers the collection under another ID after the first.
The directory lists a transfer between the restores under that ID, which the newer backup lacks. The agent's
[lookup](restore_republishes_later_collection.md) finds the transfer, but an agent cannot change an owner. The name, or
its hash, in the directory would reveal names and owners to every member.

**Second fix.** The transfer of a collection that was registered after a restore lists a hash of its agent, root and name, and the restore
matches that. Only the owner is shown the root, so a member must guess all three to learn the new owner. A field in which the agent names the
earlier ID was rejected: an agent of 6960906, or one without its record, would not send it.

**Tests.** `TestSecondRestoreWithoutAReplicaKeepsEachTransferOfACollection`, `TestTransferOfACollectionThatWasRegisteredAgainNeedsTheSameRoot`,
`TestRestoreRepeatsOnlyTheNameChangesThatItsStateLacks`.
