# `audit` reports no progress while a site skips records

**Found by** an independent test (a model), by reading.

**Symptom.** A site that read other names' records for longer than the client's timeout made `audit` exit 4, and each abandoned query went on to the
end of the log. [A scan's speed](../../../docs/performance/growth.md) puts that at tens of millions of records.

**Cause.** Only a selected record reached the pager or a check of the context. The merge waited for each site's next record without reporting.

**Fix.** A scan checks its context and reports after each 1,024 skipped records. A site sends an empty page for that every 10 s, and the merge passes
the progress of any source to the client. The merge also uses a heap, since it compared all sources for each record, and a collection has one for each project.

**Cost and limits.** A site with release 359f116d still sends nothing while it skips. A query without `--since` still reads the whole log.

**Tests.** `TestScanOfOtherRecordsReportsProgressUntilItIsCancelled`, `TestMergeReportsTheProgressOfASourceForWhichItWaits`.
