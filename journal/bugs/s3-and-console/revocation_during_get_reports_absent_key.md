# A revocation during a GET gives 404 NoSuchKey instead of 403

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** ordinary fault. A GET waits for a restarting agent, and the owner revokes the grant. Without a fault
the window should be a few round trips.

**Expected.** 403 `AccessDenied`.

**Got.** 404 `NoSuchKey` for an object that exists. Clients such as Zarr take 404 for an unwritten chunk and
substitute fill values (not run).

**Runs.** 2 of 2; 1 control passed.

**Cause.** internal/server/gateway/s3/object.go:38 returns the error of `SendFile` without `CheckAbsence`,
so the `NotFound` of a hidden name becomes 404. Inferred from the code and the message.

**Same mistake elsewhere.** an agent's "does not publish collection" (internal/server/agent/source.go:94) takes the
same path; not run. In a load test, 3 of 72 reads of a `client.File` after a revocation gave `KindCorrupt`, because
internal/fetch/file.go:191 ranks `NotFound` below `Corrupt`.

**Fix.** After the object has been opened, an absence or a change at the source is checked against the name: 403 if
that is refused, and otherwise 409.

**Test.** `TestS3RevocationDuringAGetIsNotAnAbsentKey`, which fails without the fix, and
`test/reproductions/wrong/revocation_during_get_reports_absent_key.py`.
