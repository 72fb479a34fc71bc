# A read that began before `protect` exits 5 with "no durable copy exists" for a saved file

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** plain use. A member starts `cat` of a 160 MB project file. The owner runs `protect`, which exits 0, and
deletes the original.

**Expected.** `cat` continues from the durable copy in mid-file.

**Got.** exit code 5 after 74 MB: `"table" no longer exists at its origin; no durable copy exists`. A second `cat`
succeeds.

**Runs.** 2 of 2; 1 control passed.

**Probable cause.** internal/fetch/file.go:91 sets `errNoDurableCopy` at the opening. internal/fetch/job.go:133
excludes that error from a refresh, and job.go:216 never clears it. Inferred from the code.

**Same mistake elsewhere.** the same jobs serve `fetch`, S3 and the console. An open `client.File` should fail for
ever. Not run.

**Status: open.** No fix has been tried yet. Suggested: when the origin fails and the entry has no copy, refresh the
listing; clear `durableErr` if the entry now has extents.

**Test.** `test/reproductions/wrong/read_ignores_copy_saved_after_open.py`, an expected failure.
