# After a restore, `audit` omits fetches that sites have recorded

**Found by** an independent test of the operator's tools (a model).

**Symptom.** `audit` exited 0 without the records of a site that had joined after the backup. With a path, it omitted
the fetches of a project that the backup lacked.

**Cause.** It asked only the directory's sites, and took a project without a history for one without the path.

**Fix.** Such a site counts as lost from the restore until it is admitted again, so `audit` names it and exits with
code 4, unless `--since` is later. A record whose project's ID has no history concerns every path beneath its own.
Records of earlier releases have no ID, and are filtered as before.

**Tests.** `TestRestoreTakesRestrictionsFromCachedDirectories`, `TestReadOfALostProjectIsReportedOnlyForItsCollection`,
`test/reproductions/wrong/audit_omits_reads_after_restore.py` and `audit_omits_reads_after_restore_by_path.py`.

**Regression test.** `testAuditNamesSiteLostInRestore` and `testAuditHasReadThroughLaterProject` in `test/regressions`.
