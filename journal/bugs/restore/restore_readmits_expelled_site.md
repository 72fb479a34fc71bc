# `core restore` readmits an expelled site without any approval

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. `core backup`; three sites expel site08, whose user is then refused. Restore; site08 also
resets its core.

**Expected.** site08 stays refused.

**Got.** its user reads a durable copy. `status` shows site08 as up and as a key holder.

**Cause.** The restore took the backup's directory as current.

**Fix.** It merges expulsions, departures and node revocations from every later [cached
directory](../../decisions/restore-witnesses.md).

**Tests.** `TestRestoreTakesRestrictionsFromCachedRegistries`,
`test/reproductions/access/restore_readmits_expelled_site.py`.
