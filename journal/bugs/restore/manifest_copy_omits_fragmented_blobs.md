# A restore loses content that was saved again in many ranges

**Found by** a review (a model).

**How it showed.** In a test of the state machine, the restore of an earlier backup left a blob of 16,387 ranges in its deleted stripe.

**Cause.** The stores' copy of a manifest omitted the blobs beyond 16,384 ranges, so that it could be sent within 5 s, and counted as complete.

**Fix.** That trimmed copy is followed by one of up to 1,048,576 ranges, and only the second counts. If it fails, the sources wait for the last
export, and it is sent again for up to a minute before their deletion.

**Cost.** Up to 40 MiB to each store of such a stripe, and 5 s more for each such target of a compaction.

**Remainder.** Blobs beyond the new limit, which is near that of one message, are still omitted. So are those beyond the old one if no link
carries the copy within a minute.

**Test.** `TestRestoreFindsResavedContentWithManyRanges`.
