# `aws s3 sync` exits 0 with a file that holds bytes of two versions

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** plain use, or ordinary fault. A file becomes shorter, and its project is updated, during a sync. Either
the gateway restarts (default settings, object under 8 MiB), or it closes the connection itself (no fault; shown
with `multipart_threshold = 64MB`).

**Expected.** one version or an error. docs/s3.md: "the download is short and the client reports an error".

**Got.** exit code 0. The file is the new version followed by the old one's bytes.

**Runs.** 2 of 2 in both cases; 1 control passed.

**Probable cause.** internal/server/gateway/s3/object.go:56 never refuses a whole GET, and web/download.go:152
assumes that a closed connection fails the download. s3transfer 0.17 (`GetObjectTask`) repeats the GET up to five
times, without `If-Match` and without truncating. Confirmed by its source and the bytes.

**Same mistake elsewhere.** `aws s3 cp KEY -` exited 0 with 7,524,288 bytes of a 7,000,000-byte object (2 of 2).
Probably boto3's `download_file` too.

**Status: open.** No fix has been tried yet. Suggested: record a download until its last byte is sent; answer 412 to
that key's unvalidated GET of another version meanwhile.

**Test.** `test/reproductions/wrong/aws_retry_mixes_versions.py`, an expected failure.
