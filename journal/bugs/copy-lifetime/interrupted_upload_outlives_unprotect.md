# The parts of an interrupted upload outlive `unprotect`

**Found by** a review of the manual's limits (a model).

**How it showed.** A protect of a large file was interrupted after its first stripe. That stripe remained after the
session's expiry, `unprotect` and `compact`.

**Cause.** Parts are kept for 7 days so that the upload can resume. They are keyed by hash, and `unprotect` names
paths.

**Fix.** A part needs no path of its own, since the item of its stripe has one. After its copies, `unprotect` drops the
parts within its path whose session has ended, with the command that a compaction uses. They are no saved data, so they
get no retention period. The parts of an open session stay, as those of a `protect` that follows the `unprotect`.

**Cost.** Each `unprotect` reads the items of the stripes that hold parts of its collection.

**Tests.** `TestReleaseDropsThePartsOfEndedSessionsWithinItsPath`,
`test/reproductions/other/interrupted_upload_outlives_unprotect.py`.

**Regression test.** `testUnprotectDropsInterruptedUpload` in `test/regressions`.
