# A change of an undone history hides a later `unpublish` or transfer

**Found by** an independent test of the fixes of restores (a model).

**How it showed.** In a history that was later undone, an owner unpublished a collection, published it again, and transferred a project.
In the continued history, the owner unpublished it and transferred the project to someone else. The restore of a backup of the undone
history reverted both.

**Cause.** [The earlier fix](undone_history_backup_undoes_unpublish.md) took any record of the same kind with a higher index for a later
one, and all indexes of the undone history are higher.

**Fix.** Such a restore also repeats a change whose next record of that kind is in another history. An unpublication gets a new
incarnation. The directory lists the change under the restore's index, so that a further restore repeats it too.

**Cost.** If the owner had also published again in the continued history, `publish` may have to be repeated.

**Tests.** `TestChangeOfAnUndoneHistoryHidesNoneOfTheContinuedOne`,
`test/reproductions/access/undone_history_change_hides_later_unpublish.py`.
