# ListObjects version 1 mixes two project versions without an error

**Found by** an independent test of the documented limits (a model).

**Trigger.** plain use. A project has b, c, d, z. Between two pages, z is renamed to a and `project update` runs.

**Expected.** b, c, d, z, or a, b, c, d, or status 409.

**Got.** b, c, d: a file that both versions have is missing.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** internal/server/gateway/s3/list.go:110 and :97; the marker carries no version. Inferred.

**Same mistake elsewhere.** ListObjectsV2 with `start-after` (list.go:127; not run).

**Fix.** A truncated page of a project records its version under its prefix, delimiter and last item. A page after
that marker gets 409 unless some page of the current version has ended there too. Refusing for as long as two
versions are recorded was rejected: it would break every later `rclone sync` with the same key. Two concurrent
listings with one key can therefore still hide a change from each other.

**Test.** `TestS3RefusesToContinueWithAnotherVersion`, which fails without the fix, and
`test/reproductions/wrong/s3_list_objects_mixes_project_versions.py`.

**Replaced.** [One key now sees one version](../../decisions/s3-one-version-per-key.md), which closes the open cases.
