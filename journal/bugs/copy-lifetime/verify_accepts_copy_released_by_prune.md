# Commands report a copy as protected that a prune has released

**Found by** an independent test.

**How it showed.** A file was restored from a pruned snapshot. `verify`, `du`, `find --unprotected` and `protect --dry-run` reported it as protected, and its
only copy was then deleted. The console showed such a copy as saved.

**Cause.** A prune dates only snapshots. `ls` derived the date of a copy, but left it durable, and the others did not derive it.

**Fix.** All use [one classifier](../../decisions/copy-state.md) with that date.

**Cost.** See the decision.

**Tests.** `TestEveryQueryAgreesOnTheStateOfACopy`, and the script `verify_accepts_copy_released_by_prune.py`.
