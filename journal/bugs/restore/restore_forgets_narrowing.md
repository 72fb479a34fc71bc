# After `core restore`, new data goes outside a confirmed region

**Found by** an independent test of the documented limits (a model).

**Trigger.** rare fault. `core backup`; `protect survey:patients --region north` exits 0; restore; add a file;
`protect survey:`, as runbook step 7 says.

**Expected.** fragments only in north, or a refusal.

**Got.** exit code 0, with fragments at two sites outside north.

**Cause.** Region rules existed only in the lost entries.

**Fix.** The restore copies them from a [surviving replica](../../decisions/restore-witnesses.md). The agent also stores each
confirmed narrowing, and begins it again before a `protect` in another history.

**Cost.** One state file for each narrowed collection.

**Tests.** `TestGatewaysAndAgentsKeepRestrictionsWithoutAnyReplica`,
`test/reproductions/placement/restore_forgets_narrowing.py`.

**Regression test.** `testRestoreKeepsNarrowing` in `test/regressions`.
