# An S3 sync keeps a stale file of equal size and mtime

**Found by** an independent test: `s3_sync_keeps_stale_file_of_equal_size_and_mtime`. `aws s3 sync --exact-timestamps` and `rclone copy` exited 0.

**Cause.** Both compare only size and time, and the gateway gave the file's mtime.

**Fix.** From version 5, a shard records a later second for content whose mtime is no later than the time of what it replaces
(`index.storeVersionTimes`). S3 gives that time, also for a project that pins the version. All other files keep their exact mtime.

The first fix did so only within one second. An independent test then found `s3_sync_keeps_stale_file_after_delayed_touch`: a scan ran between the edit and
the `touch` that restored the mtime. So a path's time now never goes back.

| Rejected | Reason |
|---|---|
| The commit time of every version | 8 more bytes for each entry, and no download would keep its mtime |
| Digits of the hash in the nanoseconds | The AWS CLI sets whole seconds, so it would download everything each time |
| A record at the gateway of what each user was sent | It never expires, and misses downloads through another gateway |

**Cost.** Each replica seeks the previous entry of each changed file, and each listing opens one more iterator.

**Archived files.** An independent test found the same for a file that replaces an archived one without an original, which never leaves the listing. The deletion of an archived
file's entry now leaves a record, of 40 bytes and its path, and a path without an entry continues from its newest record.

**Deleted and unpublished files.** The index no longer had what a returning file replaces. The same record for every deletion could never be freed, since a client's download has no
age limit, and one time for each collection would delay every renamed file. So a shard keeps the latest 65,536 to 131,072 deletions of each collection, in two generations (`index.deletionLog`).
An unpublication records the first 65,536 entries. The records have digests instead of names, because they outlive an exclusion. A file that is newer than all of them needs no lookup.

That costs at most 5.4 MB of keys and values for each collection, and CPU time at each replica. For one replica and a million files, in three alternating runs on a loaded machine:

| Step | CPU time before | After |
|---|---|---|
| First publication | 3.7 to 4.1 s | 3.9 to 4.0 s |
| Deletion | 2.4 to 2.9 s | 7.2 to 8.1 s |
| Return with the old mtimes | 4.8 to 5.1 s | 9.7 to 10.1 s |
| Unpublication | 0.01 s | 0.13 to 0.23 s |
| Publication after that | 3.7 to 4.2 s | 6.9 to 10.1 s |

**Open.** A file that returns after more deletions than that, or that followed the first 65,536 entries of an unpublished collection. Bounded state cannot tell it from a new file.

**Tests.** `TestEachContentOfAPathHasALaterSecond`, `TestReplacementOfADeletedArchivedFileHasALaterSecond`, `TestRepeatedSyncsLeaveTheCurrentContent`,
`TestVersionTimesOutliveDeletionsLinksAndUnpublications`, and `TestReplacementOfADeletedFileHasALaterSecond`, which asserted the wrong times before the fix.
`TestReplacementAfterManyDeletionsHasALaterSecond` ends with the expected failure. `TestSyncNoticesAFileThatReturnsWithItsSizeAndMtime` runs the AWS CLI, and was seen to fail without the records.
