# After a restore, an agent publishes a collection that was unpublished or transferred

**Found by** an independent test of restores and a review of the fix for
[lost transfers](restore_without_replica_undoes_removal.md) (both models).

**How it showed.** A collection was first published after the backup, and then unpublished or transferred. After a
restore without a replica, its agent registered it again for the former owner.

**Cause.** The restore ignores a change of an ID that the backup lacks, and the agent had not learnt of the change.

**Fix.** If the restored state lacks the ID that the agent has recorded, the agent looks it up in the directory of the
new history, and stores the result in its record.

**Cost.** The name of such a collection is free after the restore; the new owner does not get it.

**Tests.** `TestLostCollectionIsRegisteredAgainUnlessTheRegistryListsALaterChange`, and
`test/reproductions/access/restore_republishes_later_collection.py`, also with `--running`.
