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

**Second fix: a proxy.** The acknowledgement may be a proxy's, which has taken the whole reply and then breaks. Only the
next request on that connection shows that the client has read the reply. So the download now stays until that request,
or until the connection closes. If the key was shown another version before the close, it stays for 90 s more. A sync
that has exited before the next one lists is not affected.

**Its cost.** The last download on each idle connection counts as unfinished, for up to the idle timeout of 60 s, and as
broken after a crash. A program with a pool of connections that fetches a changed object again in that time can get 412
for up to 150 s.

**Still open.** A proxy that the gateway cannot [recognize](pooling_proxy_hides_broken_download.md), such as a CONNECT
tunnel, and that closes its connection to the gateway before the listing, and breaks the client's after it.
The gateway then sees a complete GET, a close, a listing and a GET on a new connection, which is exactly what two correct
syncs send: s3transfer repeats with a new invocation ID and no validator. So any refusal would also stop the documented
repeated sync. A listing also hides the change if the first job is suspended until 90 s after the second one's GET, if
about 16,000 later downloads have broken, and from another job's next page by `marker`.

**Tests.** `TestS3ListingDoesNotHideAChangeFromABrokenDownload`,
`TestS3ListingDoesNotHideAChangeFromADownloadBehindAProxy`, and in `test/reproductions/wrong`:
`shared_s3_key_hides_change.py` and `proxy_hides_broken_download_of_shared_key.py`.
`tunnel_hides_broken_download.py` is an expected failure.

**Replaced.** [One key now sees one version](../../decisions/s3-one-version-per-key.md), which closes the open cases.
