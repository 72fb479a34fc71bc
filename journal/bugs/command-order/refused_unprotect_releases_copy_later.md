# A refused `unprotect` releases the copy later

**Found by** an independent test of the core (a model).

**Trigger.** The link between the owner's site and the leader of `durability` stalls, and that site's core crashes during
`unprotect`. The command fails over and exits 3, because a tag holds the version. The owner deletes the tag, and then
the link recovers.

**Got.** The first attempt released the copy, which was deleted after the retention period. 2 of 2 runs, and on cbb6760.

**Cause.** A release has batches, so it has no request ID, and the log accepted every proposal of a call until a protect
or an undo opposed it. That assumed that a repetition changes nothing, which is false once a hold or a retention has ended.

**Fix.** A release that completes commits a mark for its path before it returns, and each proposal of a release checks that mark.
An earlier attempt is thus stale, whichever batch it had reached, and also if the retry was refused only in part.
The retry's first proposal also fences those of a dead core, which covers the time until that mark.
A mark for each deletion of a tag would not cover the end of a retention, which is no command.
`snapshot prune` has a request ID, so its refusal is remembered.

**Cost.** It needs federation version 3, and one more commit for each `unprotect`. A mark that named only the path made
[concurrent commands restart](parallel_unprotects_restart_each_other.md).

**Test.** `TestEarlierAttemptOfAReleaseDoesNotApplyAfterItsRetry` and
`test/reproductions/loss/refused_unprotect_releases_copy_later.py`.
