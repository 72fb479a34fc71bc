# Two concurrent `fetch --overwrite` jobs exit 0 and leave two project versions

**Found by** an independent test of the clients (a model).

**Trigger.** plain use. Job A refreshes an existing download and is still receiving a large file. The owner runs
`project update`, which also adds a file that sorts first. Job B fetches the new version and ends. A ends.

**Expected.** one version, or a nonzero exit code.

**Got.** both exit 0. `index.txt` is new, and A has renamed the old `table.bin` over B's. A only warns that the
added file is a leftover.

**Runs.** 3 of 3; 2 controls passed.

**Cause.** inferred. internal/fetch/destination/partial.go:131 replaces whatever has the name, by a
decision from before the transfer. internal/fetch/directory.go:155 checks the version again only after a failure.
The lock is named by the job's first path (internal/fetch/output.go:44), so the two jobs take different locks.

**Same mistake elsewhere.** without `flock`, no new first path should be needed (not run).

**Fix.** Every fetch of a project looks up the version after its last rename, and checks all files again if that has
changed. If no core answers, the fetch fails unless it was alone in a directory that it found empty. The cost is one
round trip, and that a fetch which no update disturbed now also moves to the new version.

**Test.** `TestUpdateAfterTheListingIsNoticedWithoutAFailure`, which fails without the fix, and
`test/reproductions/wrong/concurrent_fetches_mix_project_versions.py`.

**Regression test.** `testConcurrentFetchesLeaveOneVersion` in `test/regressions`.
