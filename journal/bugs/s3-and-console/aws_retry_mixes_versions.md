# `aws s3 sync` exits 0 with a file that holds bytes of two versions

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** plain use, or ordinary fault. A file becomes shorter, and its project is updated, during a sync. Either
the gateway restarts (default settings, object under 8 MiB), or it closes the connection itself (no fault; shown
with `multipart_threshold = 64MB`).

**Expected.** one version or an error. docs/s3.md: "the download is short and the client reports an error".

**Got.** exit code 0. The file is the new version followed by the old one's bytes.

**Runs.** 2 of 2 in both cases; 1 control passed.

**Cause.** internal/server/gateway/s3/object.go:56 never refuses a whole GET, and web/download.go:152
assumes that a closed connection fails the download. s3transfer 0.17 (`GetObjectTask`) repeats the GET up to five
times, without `If-Match` and without truncating. Confirmed by its source and the bytes.

**Same mistake elsewhere.** `aws s3 cp KEY -` exited 0 with 7,524,288 bytes of a 7,000,000-byte object (2 of 2).
Probably boto3's `download_file` too.

**Fix.** These clients precede every new download with a HEAD or a listing, and only the repetition lacks one. So
their GET without a validator gets 412 if the key was sent another version and has never been shown this one.
Recording the start and end of each download was rejected: a download of a few MB has ended for the gateway while it
is still in socket buffers. Other clients are not refused, because they do not overlay replies. What remains is a
second job that lists the object with the same key between the break and the repetition; the gateway cannot tell the
two jobs apart.

**Test.** `TestS3RefusesToContinueWithAnotherVersion`, which fails without the fix, and
`test/reproductions/wrong/aws_retry_mixes_versions.py`.
