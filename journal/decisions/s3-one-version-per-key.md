# One S3 key sees one version

**Problem.** botocore repeats a broken GET without a validator, over the bytes that it has. Three fixes tried to tell such a retry from a new
download, with a file per download, TCP acknowledgements, timers of 90 s and the detection of proxies. A CONNECT tunnel still defeated them,
and a second job's listing hid a change from a marker.

**Decision.** The two requests are identical, so both are refused once the key has been sent another version, as ranges already were. That
deleted the table of downloads, its two synced file operations for each GET, and the transport's tracking of deliveries. The cost is a new key
for each sync of changing data, which `s3 profile` automates. Its reply has no `Expiration`, since botocore would replace the key in mid-download.
Static keys stay the default, because the processes of one job must share a key to be protected from mixing ranges.

**A wrong guess.** I applied the rule to every `User-Agent` with "botocore". xarray then failed after an update, because s3fs uses
aiobotocore. s3fs resumes with a range, and s3transfer cannot run on aiobotocore, so that client is exempt.

## s3cmd

It compares only sizes if the ETag has a hyphen, and a `sync` kept a stale file with exit code 0.

| Option | Assessment |
|---|---|
| An ETag without a hyphen | It breaks the documented form, and s3cmd would compare it with the MD5 hash of each download |
| The true MD5 hash | The gateway would read each object across sites for a HEAD, which costs as much as the download |
| Refuse s3cmd | It sends no `User-Agent`, so other simple clients would fail too |
| An attribute in HEAD replies that matches no file | Chosen. A sync is right, and transfers everything |

## s5cmd

It omits objects whose `LastModified` follows its first page. Its source also shows that it keeps a file of equal size unless
`LastModified` follows the local download. A project's update can bring an older mtime, so clamping future mtimes would have fixed only half.
The gateway's own clock is no use, because it can be ahead of the client's, and later pages are later. The first request's signed time is
on the client's clock, and tokens and markers carry it on. The time at which a version became visible would avoid the repeated
downloads, but the index does not store it.

A signature has whole seconds, so a sync in the second of the previous download kept a stale file. Rounding up alone would put
every object in the future. The first page therefore waits one second, after which that time has passed on the client's clock too.

`s5cmd sync` stops only at `AccessDenied` and `NoSuchBucket`. After a project's update between two pages it exited 0, and `--delete`
removed every local file past the first page; with a wrong secret it deleted files too. Its failed listings now have that first code.
That corrects only the exit code. Its cancellation races with its deletions, and one run with `--delete` still removed all 1,010 files.

## Paused downloads and sign-ins

The timeout of 2 minutes for a reader that pauses protected the gateway's buffers. It now applies only when another download waits for
them. A sign-in is one call of an unidentified caller, and gRPC closed its connection after 140 s; the grace period now covers the
15 minutes. Unary polling would have needed state in the gateway, and would not have helped clients of 6960906.
