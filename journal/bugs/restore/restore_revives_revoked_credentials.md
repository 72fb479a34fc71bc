# `core restore` lets revoked and disabled profiles read again

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. `core backup`; `user revoke-credentials` at one site and `user disable` at another;
restore, with gateways running.

**Expected.** both old profiles stay refused.

**Got.** both read their collections with `cat`.

**Cause.** The restore took the backup's users and revocations as current.

**Fix.** It merges those of the [surviving nodes](../../decisions/restore-witnesses.md). Under version 3 the directory lists disabled
users, so a gateway suffices.

**Cost.** Each `user disable` changes the directory.

**Tests.** `TestRestoreConsultsTheSurvivingNodes`, `TestGatewaysAndAgentsKeepRestrictionsWithoutAnyReplica`,
`test/reproductions/access/restore_revives_revoked_credentials.py`.
