# With one read-only metadata disk, `aws s3 sync` exits 0 with files of two versions after a revert

**Found by** an independent test of links, logs and S3 (a model).

**Trigger.** ordinary fault plus a revert. A job syncs version A. One of the gateway's two metadata disks becomes
read-only. The owner updates to a larger B, and reverts to A during the next sync with the same keys. Shown with
`multipart_threshold = 64MB`.

**Expected.** 412, since the other disk has every record.

**Got.** exit code 0; all three files have 4 to 57 MB, where A has 300 kB and B 60 MB.

**Runs.** 2 of 2; 1 control (both disks writable) passed. cbb6760 was not run: it predates the check of repeated
GETs.

**Cause.** 920a78a is incomplete. gateway/s3/versionlookup.go, `searchFiles`, sets `isLatest` if the
version is last on ANY disk. The stale copy still ends with A, and overrides the current copy, which ends with B.

**Same mistake elsewhere.** a disk below the reserve of 44d8109, or one that was hung or unmounted while B was
recorded; other users of `isLatest` (neither run).

**Fix.** The copy with the most records of the object decides. Requiring all copies to agree was rejected, because a
read-only copy would then refuse the new version for ever.

**Test.** `TestCopyWithTheMostRecordsDecidesTheLatestVersion`, which fails without the fix, and
`test/reproductions/wrong/failed_disk_lets_aws_retry_mix_versions.py`.
