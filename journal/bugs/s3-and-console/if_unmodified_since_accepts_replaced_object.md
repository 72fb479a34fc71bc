# `If-Unmodified-Since` returns an object that was replaced by a file with an older mtime

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** plain use. A client notes `Last-Modified`. The owner replaces the file with one whose mtime is older,
as `cp -p` or `rsync -a` can, and publishes. The client sends that date in `If-Unmodified-Since`.

**Expected.** 412, "the object is not the requested version". In Amazon S3 the date is that of the upload.

**Got.** 200 with the second version.

**Runs.** 2 of 2; 1 control passed.

**Cause.** internal/server/gateway/web/download.go:55 compares with the original's mtime. Inferred from the
code. Three lines later, `If-Modified-Since` is ignored because "content can change while its mtime does not".

**Same mistake elsewhere.** [s3_sync_recipe_keeps_stale_file](s3_sync_recipe_keeps_stale_file.md) is probably the
listing's form of it. Ranges are protected by the version log.

**Fix.** A request with that header and no entity tag gets 412 once its key has been sent two versions of the
object.

**Test.** `TestS3RefusesToContinueWithAnotherVersion`, which fails without the fix, and
`test/reproductions/wrong/if_unmodified_since_accepts_replaced_object.py`.
