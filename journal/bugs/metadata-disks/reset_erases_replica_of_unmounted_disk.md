# After `core reset`, the core erases the replica on a disk that was not mounted

**Found by** an independent test of the fix of [reset_replica_returns_from_spare](reset_replica_returns_from_spare.md) (a model).

**How it showed.** One metadata disk was new, and the other unmounted during the reset. When it was mounted, the core
copied its empty mirror over the site's only replica.

**Cause.** That fix made the empty mirror supersede the copy, and a rebuild erases a superseded copy.

**Fix.** The reset records its stamp and its suffix in a file of the mirror. A disk or spare with an earlier label is
renamed with that suffix before it is used, as the reset would have done.

**Tests.** `TestCopyThatMissedMoveAsideIsMovedWhenItReturns`,
`test/reproductions/loss/reset_erases_replica_of_unmounted_disk.py`.
