# A proxy that pools its connections hides a broken download

**Found by** an independent test of the fixes (a model).

**How it showed.** A reverse proxy with upstream keep-alive, nginx or a script, buffered a whole reply. The project was
updated, a second job listed it with the same key, and the first job's connection to the proxy broke. `aws s3 sync`
exited 0 with 2 MB that were neither version.

**Cause.** The second fix of [shared_s3_key_hides_change](shared_s3_key_hides_change.md) took the next request on a
connection as proof that the client had the reply. Here that request was the other job's listing.

**Options.** Ignoring every next request would refuse a single boto3 program that downloads, updates and downloads again
on one connection. Counting every proxied download as broken would fail each periodic sync of a changed file, however
much later. Neither was built.

**Fix.** The gateway recognizes a proxy. The signature covers `Host`, so a request shows the address to which the client
sent it. If that is not the advertised address, or the request has `Via`, `Forwarded` or `X-Forwarded-For`, the
connection proves nothing. The download then stays for 90 s after its delivery, and for 90 s more if the key was shown
another version meanwhile. This also fixes `buffering_proxy_hides_broken_download.py`, whose proxy disconnects early.

The bound of 256 downloads per shard counted active ones too, so a fast sync through a proxy would have evicted the broken
ones. It now counts only abandoned downloads.

**Cost.** Through a proxy, or another name of the gateway, the AWS CLI and boto3 get 412 for up to 180 s if they download
a changed object within 90 s of its earlier version with the same key. After a restart of the gateway, those downloads
count as broken, and toward the bound. Requests to the issued endpoint are unchanged.

**Still open.** A proxy that holds a reply for over 90 s before the listing, and one that leaves no trace in the request,
such as a CONNECT tunnel: see [shared_s3_key_hides_change](shared_s3_key_hides_change.md).

**Tests.** `TestS3ListingDoesNotHideAChangeFromADownloadBehindAProxy` and
`test/reproductions/wrong/pooling_proxy_hides_broken_download.py`.

**Replaced.** [One key now sees one version](../../decisions/s3-one-version-per-key.md), which closes the open cases.
