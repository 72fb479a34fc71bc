# A gateway that returns from an old image serves ranges of two versions

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** rare fault. A download stops halfway (the script truncates the file), the gateway's disks return to an
earlier image, the file changes, and `curl -C -` resumes with the same key.

**Expected.** 412, as after a plain restart.

**Got.** exit code 0, with half of each version. The key was issued after the image, and still works.

**Runs.** 2 of 2; 1 control passed.

**Probable cause.** internal/server/gateway/s3/versionshard.go:121 treats an absent record as "never sent", and
credentials.go accepts keys of which the state knows nothing. Inferred from the code. P123's limit, "one state disk
must survive", can be read to cover this; G2 has no such limit.

**Same mistake elsewhere.** the documented loss of both metadata disks, if the signing key is found on a fragment
disk. Not run.

**Status: open.** No fix has been tried yet. Suggested: record each key's issue in the version log, and require a
validator from keys without that record or older than a detected rollback.

That suggestion would pass the script, but not a key that was issued before the image. For such a key, the gateway's
disks are the same whether or not the download happened, so a fix needs a witness at another node.

**Test.** `test/reproductions/wrong/gateway_image_mixes_ranges.py`, an expected failure.
