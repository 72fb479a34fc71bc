# During an upgrade, a restore without a flag accepts a backup with deleted stripes

**Found by** an independent test of the fixes of restores (a model).

**How it showed.** The only upgraded core failed seconds before the others, which had meanwhile replaced a stripe. The restore
of its replica exited 0, and the copy was lost.

**Cause.** [An earlier fix](restore_takes_earlier_release_for_silent.md) waived the stores of earlier releases if a replica
was current. Their gateways report no entries, so a stale replica counted as current.

**Fix.** The waiver is removed, and [a current replica needs witnesses](restore_takes_replica_behind_cut_link_for_current.md).

**Tests.** `TestReplicaIsCurrentOnlyIfEveryMajorityHasAWitness`, and
`test/reproductions/loss/restore_during_upgrade_misses_deleted_stripes.py`.

**Since [a restore selects whole groups](../../decisions/restore-selection.md)**, that fix and its test are gone. `TestReplicaOfASiteThatWasAwayIsRefused` and
`TestReplicaThatWasCutFromTheDurabilityLeaderIsRefusedOrCurrent` cover a stale replica, without mixed releases.
