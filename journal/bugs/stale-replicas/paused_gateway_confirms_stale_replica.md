# A gateway that was paused confirms a stale replica

**Found by** an independent test of the fixes of restores (a model).

**How it showed.** Two of five sites were cut off, and a third site's gateway was paused while its core committed a `project remove`.
That core and the other two sites failed, and the gateway resumed. The restore needed only `--without-site`, and a member read the
removed file.

**Cause.** A gap in [counting gateways as witnesses](../restore/restore_of_partitioned_replica_counts_as_current.md): the restore took the last
indexes that a gateway had seen for all that its core had.

**Fix.** A node that did not run for 2 s confirms no replica until its core answers a request that follows the pause.

**What that left.** A gateway still confirmed if its core committed and failed within a shorter pause, or while the gateway reached no core.

**Final fix.** Every restore [suspends access](../../../docs/operations/suspension.md), whatever a gateway reports. Its indexes now decide only whether the
restore refuses to proceed without a stopped core.

**Tests.** `TestPausedNodeMarksItsCommandIndexes`, `TestGatewaysAnswerForStoppedCoresOnlyIfEveryMajorityHasAWitness`,
`TestProjectOwnerReadsNoFileOfALargeWithdrawalThatARestoreMayHaveLost`.
