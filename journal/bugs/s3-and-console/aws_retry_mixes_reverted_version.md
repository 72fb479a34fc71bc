# After a revert, `aws s3 sync` still exits 0 with files that hold bytes of two versions

**Found by** an independent test of scans, fetches and stores (a model).

**Trigger.** plain use, one job. It syncs version A; the owner updates to a larger B; during the next sync with the
same keys she reverts to A. Shown with `multipart_threshold = 64MB` and no fault.

**Expected.** one version or an error.

**Got.** exit code 0; all three files have 4 to 57 MB, where A has 300 kB and B 60 MB.

**Runs.** 2 of 2; 1 control (a third version instead of A) passed.

**Cause.** 5fb0f11 is incomplete. gateway/s3/object.go, `mayContinueOtherVersion`, refuses the repeated GET
only if the key has never been shown the current version. The log is a set, so A counts as announced although it was
shown before B. docs/s3.md names only concurrent jobs as the remaining risk.

**Same mistake elsewhere.** the refused GET itself records the new version, so of two broken downloads with one key
only the first is refused (not run).

**Fix.** The order of the records decides: a record is appended whenever it is not the last of its object, and the
GET is accepted only if the last is the current version. Once a key's listings have an object, every reply updates
their files too. The first fix also let the two kinds of file share entries of one cache; they now have different
digests.

**Test.** `TestS3RefusesToContinueWithAnotherVersion`, which fails without the fix, and
`test/reproductions/wrong/aws_retry_mixes_reverted_version.py`.
