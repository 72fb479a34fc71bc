# `core restore` drops confirmed copies that its own reset replica has, without --allow-data-loss

**Found by** an independent test of the operator's tools (a model).

**Trigger.** the runbook, at e7600e8. Backup, `protect`, the other cores stop (their gateways run), `core
reset`, `core restore`.

**Expected.** the refusal that a running core causes.

**Got.** exit code 0 without any flag; the later copy is gone, although seven replicas on disk had it.

**Cause.** Only running cores and backups counted as better sources.

**Fix.** A reset replica with later stripes or snapshots causes a refusal, and can itself be restored. A stopped core
counts as silent unless another replica is current.

**Tests.** `TestResetReplicaIsAWitnessAndASource`, `TestStoppedCoreIsSilentUnlessAnotherReplicaIsCurrent`,
`test/reproductions/loss/restore_discards_later_replica.py`.
