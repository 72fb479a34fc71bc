# `core restore` lets revoked and disabled profiles read again

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. `core backup`; `user revoke-credentials` at one site and `user disable` at another;
restore, with gateways running.

**Expected.** both old profiles stay refused.

**Got.** both read their collections with `cat`.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/state/access/membership/restore.go:17 drops tokens, but keeps the backup's users and
credential state. Inferred.

**Same mistake elsewhere.** restore_readmits_expelled_site; `project remove` and withdrawals (not run).

**Status: open.** No fix has been tried yet. Suggested: possible. Fail closed, as for grants: invalidate all user
credentials at a restore. Less disruptive: each gateway durably records its site's revocations and submits them
again, and the core refuses that site's users until it has.

**Test.** `test/reproductions/access/restore_revives_revoked_credentials.py`, an expected failure.
