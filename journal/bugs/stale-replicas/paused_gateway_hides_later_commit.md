# A paused gateway hides a later commit from a restore

**Found by** an independent test of the last fixes (a model).

**How it showed.** Only one gateway still knew of a `project remove`. After it was paused for 3 s, the restore needed no flag, and a
member read the removed file.

**Cause.** A regression of [distrusting paused gateways](paused_gateway_confirms_stale_replica.md), which withheld their indexes.
Those also prove that a replica is behind.

**Fix.** A paused gateway marks its indexes. The restore compares replicas with them, but takes them for no confirmation.

**Tests.** `TestPausedNodeMarksItsCommandIndexes`, `TestPausedGatewayRefutesAReplicaButConfirmsNone`,
`test/reproductions/access/paused_gateway_hides_later_commit.py`.
