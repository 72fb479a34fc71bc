# A refresh during a repeated `publish` deleted the files that were not indexed yet

Found by an independent test, `refresh_during_republish_deletes_mirror.py`. It exited 0.

**Cause.** The registration made the collection readable before its first batch.

**Fix.** The shard [records that a scan is pending](../../decisions/pending-scans.md), and listings wait for its last batch.

**Cost.** After an interrupted `publish` of an unpublished collection, listings fail until the next whole scan.

**Test.** `TestListingWaitsForTheScanThatFillsTheIndex`.
