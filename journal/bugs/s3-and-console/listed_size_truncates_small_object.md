# A range of a listed object under 4 MiB returns the new version cut to the old size

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** plain use. `rclone cat --count 100000000 fed:survey` lists a bucket; a 1 MB object is replaced by 1.5
MB before rclone reaches it.

**Expected.** 412, as for an object of 5 MB, or one whole version.

**Got.** exit code 0 with the first 1 MB of the new version.

**Runs.** 2 of 2; 1 control passed.

**Cause.** internal/server/gateway/s3/list.go:20,80 records listed versions only from 4 MiB, because "no
common client splits a smaller download". Clients also bound a single range by the listed size. Confirmed by the
control. docs/s3.md names the threshold, but not this consequence; the promise about ranges has no such limit.

**Same mistake elsewhere.** Apache Arrow, which docs/s3.md recommends, reads by ranges and skips HEAD when it has a
listed size (`ObjectInputFile::Init` in s3fs.cc). A CSV dataset should be truncated likewise. Read in its source,
not run.

**Fix.** Listings record small objects too, in files of their own key, because a search reads a whole shard and a
huge listing would slow every user. Those files stop growing at about a million objects; a range of an unrecorded
object is then refused once. A page of a listing costs up to 64 more syncs on each disk.

**Test.** `TestS3RefusesToContinueWithAnotherVersion`, which fails without the fix, and
`test/reproductions/wrong/listed_size_truncates_small_object.py`.
