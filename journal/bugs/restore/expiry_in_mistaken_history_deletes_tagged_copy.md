# An expiry after a mistaken restore deletes a tagged copy

**Found by** an independent test (a model).

**How it showed.** The earlier history had a tag that the restored one lacked. There the owner ran `unprotect`, and the stripe was
deleted after the retention period.

**Cause.** `retireStripe` deleted a stripe of the earlier history with its last copy.

**Fix.** That of [mistaken_restore_deletes_archived_files](mistaken_restore_deletes_archived_files.md).

**Cost.** The copy ends on time, but its fragments stay until `stripe approve-release`.

**Test.** `TestStripesOfAnEarlierHistoryStayUntilTheRelease`. The script is `expiry_in_mistaken_history_deletes_tagged_copy.py`.
