# After a mistaken restore is undone, a revoked administrator downloads all metadata

**Found by** an independent test of the runbooks (a model).

**Trigger.** rare fault. A partitioned site concludes that the majority is gone and runs `core restore`. It then
follows the row `histories_differ`: "If the restore was a mistake, reset the cores that follow it". It votes again.
Later it runs `site create-admin --revoke-others`.

**Expected.** the earlier profile is refused.

**Got.** its `core backup` exits 0, with every file name, hash and grant. So did `user list` and `disk list` after a
restart of the site's nodes (one run). `status` has no warning.

**Cause.** The cached directory of the mistaken history had a higher version than any real one.

**Fix.** A core whose history has a majority, and no peer in another, replaces that directory and restarts. Other
nodes and profiles ask their own site's core, so that they follow their administrator's choice while two histories
run.

**Cost.** After any restore, each node makes one small call every 2 s.

**Tests.** `TestSiteReturnsFromAMistakenRestore`, `test/reproductions/access/undone_restore_disables_revocations.py`.
