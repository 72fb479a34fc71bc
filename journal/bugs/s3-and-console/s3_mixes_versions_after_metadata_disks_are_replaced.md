# S3 ranges mix versions after both metadata disks are replaced

**Found by** an independent test: `s3_mixes_versions_after_metadata_disks_are_replaced`. One key got half of each version, with status 206.

**Cause.** A replaced disk gets no copy of the version log, and the counters that show a loss were compared only at a start and when a key was issued.

**Fix.** They are compared before each request that depends on the log, and before each increase, since a new counter would outgrow the lost one.

**Cost.** A range without a validator lists the counters, of which there is one for each start of the gateway. After both disks are replaced, earlier
keys get status 412 for such ranges. Copying the log would avoid that, and was not built.

**Test.** `TestKeyLacksRecordsOnceEachDiskWasReplaced`.
