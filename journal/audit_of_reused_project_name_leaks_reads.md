# After a restore, whoever creates a lost project's name reads its audit records

**Found by** an independent test of the operator's tools (a model).

**Symptom.** `audit` of the new project showed an outsider the paths and readers of the lost one.

**Cause.** The sites' logs outlive a restore, and their records were selected by name.

**Fix.** A read records the ID of its name. A project's audit omits records with another ID, and those without one that
precede its creation. A collection's audit omits those of a project with its name.

**Limit, from reading.** After a restore without any replica, a stranger who publishes under a lost collection's name
before its agent does gets that collection's records.

**Tests.** `TestReadOfALostProjectIsReportedOnlyForItsCollection`,
`test/reproductions/access/audit_of_reused_project_name_leaks_reads.py`.
