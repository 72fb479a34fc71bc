# `fetch --source durable` accepts the lost copy of a duplicate

**Found by** an independent test.

**How it showed.** A trial restore exited 0, although a fetch of one of its files alone failed.

**Cause.** A file was copied locally from any with its hash. The receipts of an interrupted fetch also counted at any age.

**Fix.** With that source, files are duplicates only if they share their copy. The receipts have a time record each hour, and expire after 7 days.

**Cost.** Equal content of different collections is transferred once for each.

**Tests.** `TestDurableFetchReadsTheCopyOfAnAbsentDuplicate`, `TestOldReceiptExpires`, and the script `durable_fetch_accepts_lost_copy_of_duplicate.py`.
