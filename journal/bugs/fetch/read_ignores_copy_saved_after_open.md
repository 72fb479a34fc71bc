# A read that began before `protect` exits 5 with "no durable copy exists" for a saved file

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** plain use. A member starts `cat` of a 160 MB project file. The owner runs `protect`, which exits 0, and
deletes the original.

**Expected.** `cat` continues from the durable copy in mid-file.

**Got.** exit code 5 after 74 MB: `"table" no longer exists at its origin; no durable copy exists`. A second `cat`
succeeds.

**Runs.** 2 of 2; 1 control passed.

**Cause.** internal/fetch/file.go:91 sets `errNoDurableCopy` at the opening. internal/fetch/job.go:133
excludes that error from a refresh, and job.go:216 never clears it. Inferred from the code.

**Same mistake elsewhere.** the same jobs serve `fetch`, S3 and the console. An open `client.File` should fail for
ever. Not run.

**Fix.** When the origin of a file without a copy fails, the job asks for that version's copy. Refreshing the
listing was rejected: a deleted path would turn exit code 5 into 3, and the listing lacks an owner's replaced
version. For an offline origin, one file is asked for in each pass.

**Test.** `TestReadUsesACopyThatWasSavedAfterItsVersionWasResolved`, which fails without the fix, and
`test/reproductions/wrong/read_ignores_copy_saved_after_open.py`.

**Regression test.** `testOpenFileUsesLaterCopy` in `test/regressions`.
