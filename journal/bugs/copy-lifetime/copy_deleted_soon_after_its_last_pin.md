# A copy is deleted seconds after its last pin

**Found by** an independent test.

**How it showed.** An item was removed shortly before its pruned snapshot expired, and the copy went with that snapshot.

**Cause.** Only the clearing of a mark starts the retention period, and only the sweep set marks.

**Fix.** The leader marks the pinned copies that no unpruned snapshot has, whenever a prune or a project of the collection has changed.
Deriving the end of a pin from the project's history was rejected: it has paths but no hashes, so each update would keep unpinned versions too.

**Cost.** A scan of the collection after each such change while a sweep is pending, for at most a twentieth of the time. A pin that begins and
ends between two scans, which are at least 5 s apart, does not extend the date that the prune gave.

**Tests.** `TestPinThatEndsBeforeTheSweepStartsARetentionPeriod`, and the script `copy_deleted_soon_after_its_last_pin.py`.
