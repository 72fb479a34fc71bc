# A prune hid the coming deletion of a project's item

**Found by.** An independent test of suspected losses (a model).

**Symptom.** An item whose version was only in pruned snapshots was listed as durable without `delete_after`, and was
then deleted.

**Cause.** A prune dates the snapshot, and listings read only the date of the copy.

**Fix.** A listing follows the copy's references as the sweep will, and gives the time at which the last one ends. That
also covers a copy whose last hold has ended.

**Cost.** A lookup of a file that a snapshot has saved also reads the entries of its path, and searches the snapshots.
Not measured.

**Test.** `TestLifetimeOfACopyFollowsItsSnapshots`.
