# A file that loses its copy during a fetch fails the others of its stripe

**Found by** an independent test of recorded histories (a model).

**How it showed.** A released copy expired, or a file was withdrawn from a tag, between the listing and the read. The 19
other files failed with exit code 3.

**Cause.** A store authorizes a stripe through one file. A snapshot or a tag still listed that file, without a copy, so
each retry used it again.

**Fix.** An entry without a copy no longer authorizes a read. Each such finding also resets the count of retries.

**Tests.** `TestFilesThatLoseTheirCopiesDuringAFetchFailAlone`,
`test/reproductions/wrong/deleted_neighbour_fails_snapshot_restore.py`.

**Regression test.** `testUnreadableFileFailsAlone` in `test/regressions`.
