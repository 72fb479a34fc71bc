# A second job with the same S3 key hides a change from the first

**Found by** a search for siblings of [aws_retry_mixes_versions](aws_retry_mixes_versions.md) (a model).

**How it showed.** A download broke, the project was updated, and another job listed the object with the same key. The
AWS CLI repeated its GET and exited 0 with bytes of two versions.

**Cause.** The repeated GET has no validator, so the gateway recognized it only by the absence of a listing or HEAD with
that key. Nothing in a request identifies the job.

**Fix.** The gateway keeps a file for each whole download by the AWS CLI or boto3 until the client's TCP has acknowledged
the last byte, so a crash or a break in the socket's buffer leaves it. Meanwhile that key's GETs of another version get
412, whatever it has listed. The first GET after a break may be another job's, so the refusals continue for 90 s after
it. Refusing until the key expires would have stopped a periodic sync for weeks after one interruption.

**Cost.** One synced empty file per such GET and metadata disk; it was not measured. After an interrupted download and a
change of that object, the key cannot download it with these clients for 90 s, where one request failed before.

**Still open.** With a shared key, a listing still hides the change if the download broke beyond a proxy that had taken
all of it: the gateway then sees exactly what a second, correct sync sends. So it does if the first job is suspended
until 90 s after the second one's GET, or if about 16,000 later downloads have broken. A listing also hides a change from
another job's next page by `marker`.

**Tests.** `TestS3ListingDoesNotHideAChangeFromABrokenDownload`, `TestUnfinishedDownloadExcludesOtherVersions`, and
`test/reproductions/wrong/shared_s3_key_hides_change.py`. `proxy_hides_broken_download_of_shared_key.py` is an expected
failure.
