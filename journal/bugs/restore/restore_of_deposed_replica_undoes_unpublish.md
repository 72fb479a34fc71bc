# The restore of a deposed leader's reset replica undoes a removal and an `unpublish`

**Found by** an independent test of the fixes of restores (a model).

**How it showed.** The leader of `access` was cut off and appended eight commands, while the others committed a `project remove` and
an `unpublish`. The restore of its reset replica took neither from the running core, and a member read both files.

**Cause.** [The earlier fix](restore_takes_deposed_leader_for_current.md) limited the source's index to just before a witness's last
entry. The logs had diverged earlier, so the first entries of the later term counted as part of the source.

**Fix.** No witness reports where a term began. If one knows a later term than a reset source, the restore examines the changes of the
whole history, and repeats those that the source lacks.

**Tests.** `TestRestoreOfADeposedReplicaTakesTheFirstEntriesOfTheLaterTerm`, `TestRestoreOfAReplicaThatMissedOnlyAnElectionRepeatsNothing`,
`test/reproductions/access/restore_of_deposed_replica_undoes_unpublish.py`.

**Since version 4**, `TestUncommittedCommandsOfADeposedLeaderHideNoRestriction` replaces the script.
