# Compactions make a granted read from a distant site exit 3

**Found by** an independent test of recorded histories (a model).

**Trigger.** plain use, no fault. A member 300 ms away runs `cat --source durable` of an unchanged, pinned 1 MB
file, while the owner repeats `protect` of other files and `compact`.

**Expected.** the bytes. "A compaction does not fail a read in progress."

**Got.** exit code 3 (denied) after 13 s of a 60 s timeout, in the seventh round: `stripe 11 holds no part of
version 6fb7… of "results"`.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** a store denies a replaced stripe at once, although its fragments remain
(internal/server/core/catalog/authorize.go, `checkExtent`). The client repeats a denied read only
`maxDenialRetryCount` = 3 times (internal/fetch/job.go:23), also if each refresh shows that the file has moved.
Inferred.

**Same mistake elsewhere.** `fetch`, S3 and the console share this engine (not run).

**Status: open.** No fix has been tried yet. Suggested: authorize a replaced stripe until its deletion; count a
retry only if the location is unchanged, and report exhaustion as unavailable.

**Test.** `test/reproductions/wrong/compaction_fails_distant_read.py`, an expected failure.
