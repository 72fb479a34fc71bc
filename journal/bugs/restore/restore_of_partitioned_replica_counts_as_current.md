# A replica that was partitioned before the failure counts as current

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Two of five sites were cut off before a `project remove`, and the others then lost their cores and gateways.
The restore needed only `--without-site`, and a member read the removed file.

**Cause.** The replica was compared only with the nodes that answered, which had all shared the partition.

**Fix.** [Every majority of the voters needs a witness](restore_takes_replica_behind_cut_link_for_current.md).

**Cost.** Survivors cannot tell a failure from a partition. So a restore after the loss of a majority of the voters with their
gateways always needs `--allow-unknown-restrictions`, and each project a confirmation. The tests that restore in a minority
now pass those flags.

**Tests.** `TestReplicaIsCurrentOnlyIfEveryMajorityHasAWitness`, and
`test/reproductions/access/restore_of_partitioned_replica_counts_as_current.py`.

**Since version 4**, `TestSurvivorsThatWereCutOffShareNothingByDefault` replaces the script.
