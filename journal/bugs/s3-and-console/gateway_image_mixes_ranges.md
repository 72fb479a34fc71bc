# A gateway that returns from an old image serves ranges of two versions

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** rare fault. A download stops halfway (the script truncates the file), the gateway's disks return to an
earlier image, the file changes, and `curl -C -` resumes with the same key.

**Expected.** 412, as after a plain restart.

**Got.** exit code 0, with half of each version. The key was issued after the image, and still works.

**Runs.** 2 of 2; 1 control passed.

**Cause.** internal/server/gateway/s3/versionshard.go:121 treats an absent record as "never sent", and
credentials.go accepts keys of which the state knows nothing. Inferred from the code. The documented limit, "one state disk
must survive", can be read to cover this; the promise about old disks has no such limit.

**Same mistake elsewhere.** the documented loss of both metadata disks, if the signing key is found on a fragment
disk. Not run.

**Fix.** Recording each key's issue would pass the script, but for a key from before the image the gateway's disks
are the same whether or not the download happened. So each gateway process counts its reports in the size of a file
beside the version log, and the cores keep that size, as they do for the audit log
(audit_omits_reads_after_site_image.md, which has the cost and the remaining window). A gateway whose file is
shorter has lost records, and treats every key that was not issued after the loss as having been sent another
version of every object. That also covers the loss of both disks. Distrusting all keys at each restart needs no
witness, but would fail rclone's large downloads after every restart. A gateway that has heard from no other site
since its start refuses ranges without a validator.

**Test.** `TestSiteOnAnOldImageKnowsThatItsLogsLackRecords`, with keys from before and after the image, which fails
without the fix, and `test/reproductions/wrong/gateway_image_mixes_ranges.py`.
