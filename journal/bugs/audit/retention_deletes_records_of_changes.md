# `audit_retention` deletes the records of releases

**Found by** reading the code (a model).

**How it showed.** The records of `protect`, `archive`, `unprotect` and prunes expired with the reads, although the manual says that only reads do.

**Cause.** They share the segments, which were deleted whole.

**Fix.** A segment's other records are first copied to `audit-changes/`, and `audit` lists them. The inventory has the size of each such file, which marks it as
complete and reveals its loss. A damaged segment is kept.

**Cost.** Those records, which name every protected path, now stay on the metadata disks.

**Test.** `TestRetentionKeepsTheRecordsOfChanges`.
