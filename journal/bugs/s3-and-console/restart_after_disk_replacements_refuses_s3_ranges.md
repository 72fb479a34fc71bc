# After both metadata disks were replaced in turn, an ordinary restart makes intact S3 keys get 412 (regression of 44d8109)

**Found by** an independent test of links, logs and S3 (a model).

**Trigger.** ordinary faults. A site's two metadata disks are replaced one after the other, each rebuilt before the
next. A key is issued AFTER both, and works. Then the gateway restarts.

**Expected.** the key still reads ranges of an unchanged object, because all its records are on both disks.

**Got.** each range without a validator fails with 412, "may have changed since these keys first read it". By the
code, that applies to every key of the gateway until it expires, and boto3's first GET of each unannounced object
fails too. New keys are the workaround.

**Runs.** 2 of 2; 1 control (one disk replaced) passed; cbb6760 passed 1 of 1.

**Cause.** gateway/s3/versionloss.go. Nothing copies `s3-counters/` to a replaced disk, while the cores
remember the counters of the last 64 processes, however old. Only the next start compares them, and `mayLackRecords`
then distrusts every key issued before that detection, not before the loss.

**Same mistake elsewhere.** one replacement suffices if the other disk ever missed an append of a counter, as while
it was hung or below the reserve (not run).

**Fix.** The gateway compares its counters whenever it issues a key, so the loss is recorded before that key and not
at the next start. Keys from before the second replacement may really lack records, and are still refused.

**Test.** `TestRunningGatewayNoticesEachLossOfItsCounters`, which fails without the fix, and
`test/reproductions/hang/restart_after_disk_replacements_refuses_s3_ranges.py`.
