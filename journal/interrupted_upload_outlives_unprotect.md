# The parts of an interrupted upload outlive `unprotect`

**Found by** a review of the manual's limits (a model).

**How it showed.** A protect of a large file was interrupted after its first stripe. That stripe remained after the
session's expiry, `unprotect` and `compact`.

**Cause.** Parts are kept for 7 days so that the upload can resume. They are keyed by hash, and `unprotect` names
paths.

**Status: open.** They no longer block the compaction of a stripe. Releasing them by path needs a path in each part,
which was not tried.

**Test.** `test/reproductions/other/interrupted_upload_outlives_unprotect.py`, an expected failure.
