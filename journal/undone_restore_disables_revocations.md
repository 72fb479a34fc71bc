# After a mistaken restore is undone, a revoked administrator downloads all metadata

**Found by** an independent test of the runbooks (a model).

**Trigger.** rare fault. A partitioned site concludes that the majority is gone and runs `core restore`. It then
follows the row `histories_differ`: "If the restore was a mistake, reset the cores that follow it". It votes again.
Later it runs `site create-admin --revoke-others`.

**Expected.** the earlier profile is refused.

**Got.** its `core backup` exits 0, with every file name, hash and grant. So did `user list` and `disk list` after a
restart of the site's nodes (one run). `status` has no warning.

**Runs.** 4 of 4; 2 controls passed.

**Probable cause.** the cached directory outlives `core reset`, with a version 2^40 higher. `Trust.Update`
(internal/network/identity/trust.go:111) then ignores every directory of the real history. Inferred from reading.

**Same mistake elsewhere.** any node or profile that cached that directory should also miss expulsions, admissions,
new authorities and addresses; not run. A revoked user's `ls` and `fetch` were refused.

**Status: open.** No fix has been tried yet. Suggested: replace the cached directory when the replica's history
differs from the cache's.

**Test.** `test/reproductions/access/undone_restore_disables_revocations.py`, an expected failure.
