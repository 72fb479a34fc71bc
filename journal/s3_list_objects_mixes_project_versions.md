# ListObjects version 1 mixes two project versions without an error

**Found by** an independent test of the documented limits (a model).

**Trigger.** plain use. A project has b, c, d, z. Between two pages, z is renamed to a and `project update` runs.

**Expected.** b, c, d, z, or a, b, c, d, or status 409.

**Got.** b, c, d: a file that both versions have is missing.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/server/gateway/s3/list.go:110 and :97; the marker carries no version. Inferred.

**Same mistake elsewhere.** ListObjectsV2 with `start-after` (list.go:127; not run).

**Status: open.** No fix has been tried yet. Suggested: possible, with state. Clients may send the last key as the
marker, so it cannot carry the version. Record the version of each truncated page by access key, bucket and last
key, as the version log does for ranges, and answer 409 if a recorded version differs.

**Test.** `test/reproductions/wrong/s3_list_objects_mixes_project_versions.py`, an expected failure.
