# `--at` with a version's `protected_at` returned the previous version

**Found by.** A recorded history that restores every listed version (a model).

**Symptom.** `cat --at` with the listed time returned the version before, with exit code 0.

**Cause.** The time was that of the stripe's commit, which precedes the commit of the snapshot, and `--at` selects by
the latter.

**Fix.** Listings give the time of the oldest snapshot that has the copy. It is derived at each lookup, so it is also
right for copies of earlier releases, and moves on when that snapshot is deleted.

**Test.** `TestSnapshots/times`, `TestLifetimeOfACopyFollowsItsSnapshots`.
