# `core restore` readmits an expelled site without any approval

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. `core backup`; three sites expel site08, whose user is then refused. Restore; site08 also
resets its core.

**Expected.** site08 stays refused.

**Got.** its user reads a durable copy. `status` shows site08 as up and as a key holder.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/state/access/membership/restore.go:18 takes the backup's directory as it is. Inferred.

**Same mistake elsewhere.** `site revoke-node` and `site replace-authority` (not run).

**Status: open.** No fix has been tried yet. Suggested: possible. Every node has the later directory in its state
files, outside the replica. `core restore` can carry over its expulsions and revocations.

**Test.** `test/reproductions/access/restore_readmits_expelled_site.py`, an expected failure.
