# A resumed download of a replaced object gets 416, and wget exits 0 with a truncated file

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** plain use. wget downloads a presigned URL, and the owner replaces the file with a shorter one. The
gateway closes the connection, and wget resumes by itself with `Range: bytes=N-`.

**Expected.** 412, as documented for an object that "has changed since these keys first read it", and as for a new
version of equal size.

**Got.** 416. wget prints "The file is already fully retrieved" and exits 0 with 7 to 88 MB of the old 200 MB
version.

**Runs.** 4 of 4; 3 controls passed.

**Cause.** internal/server/gateway/s3/object.go:48-51 returns `ErrInvalidRange` from `PlanReply` before it
consults the version log. Inferred from the code.

**Same mistake elsewhere.** the 416 reply reveals the new size and ETag without recording that version. The
console's downloads use `PlanReply` without any version log. Neither was run.

**Fix.** An unsatisfiable range is recorded and checked like any other range.

**Test.** `TestS3RefusesToContinueWithAnotherVersion`, which fails without the fix, and
`test/reproductions/wrong/resumed_range_gets_416_instead_of_412.py`.
