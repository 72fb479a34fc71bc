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

**Open.** If a file without an archive is deleted, or its collection is unpublished, before it returns with other content and the same size and mtime, the index no longer has what it replaces.
The same record for every deletion would fix that, but could never be freed, since a client's download has no age limit: a scratch directory would grow every replica without a bound.
One time for each collection would delay the time of every renamed file. Neither was built.

**Tests.** `TestEachContentOfAPathHasALaterSecond`, `TestReplacementOfADeletedArchivedFileHasALaterSecond`, `TestRepeatedSyncsLeaveTheCurrentContent`.
