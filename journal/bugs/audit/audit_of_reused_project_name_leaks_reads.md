# After a restore, whoever creates a lost project's name reads its audit records

**Found by** an independent test of the operator's tools (a model).

**Symptom.** `audit` of the new project showed an outsider the paths and readers of the lost one.

**Cause.** The sites' logs outlive a restore, and their records were selected by name.

**Fix.** A read records the ID of its name. A project's audit omits records with another ID, and those without one that
precede its creation. A collection's audit omits those of a project with its name.

**Second fix.** After a restore without any replica, a stranger who published under a lost collection's name got that
collection's records (from reading, then reproduced). IDs cannot separate the two, because an agent publishes its lost
collection again under a new one. So a read through a project records the owners of its collections, and the audit of a
collection that was created after a restore omits the records of other owners.

**Cost.** A read through a project logs a name and an address for each collection. Such reads of earlier releases name
no owner: before the collection's creation they are omitted, and `audit` reports that as an error.

**Tests.** `TestReadOfALostProjectIsReportedOnlyForItsCollection`, `TestRecordsOfALostCollectionAreReportedOnlyToItsOwner`,
and in `test/reproductions/access/`: `audit_of_reused_project_name_leaks_reads.py`,
`audit_of_reused_collection_name_leaks_reads.py`.
