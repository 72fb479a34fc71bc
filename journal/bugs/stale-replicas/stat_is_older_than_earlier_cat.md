# `stat` is older than an earlier `cat` or `fetch`

**Found by** an independent test (a model), with the script `stat_is_older_than_earlier_cat.py`.

**Symptom.** `cat` returned a file's new version. After a failover, the same profile's `stat` showed the previous one as current.

**Cause.** Only local lookups recorded their [read positions](lookup_returns_older_version_after_failover.md). Fetches did not, and neither did the linearizable read that confirms a refusal.

**Fix.** A client's connection asks for positions in every linearizable request, and each page of a fetch has them, since `cat` ends the call after the first.

**Cost.** Two optional fields. A partitioned replica now also refuses a profile that has fetched a later state elsewhere.

**Tests.** `TestLookupIsNeverOlderThanAnEarlierOneOfItsProfile`, `TestCatAndFetchRecordTheirReadPositions`.
