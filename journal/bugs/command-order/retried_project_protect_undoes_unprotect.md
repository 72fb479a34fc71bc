# The retry of a finished `protect PROJECT:` cancels a later release

**Found by** an independent test of the core (a model).

**How it showed.** The client lost its connection before the reply, and `unprotect` exited 0. The first client
reconnected and exited 0, and the release was gone.

**Cause.** `MarkProtectedPaths`, the first call of such a protect, had no opposite.

**Fix.** For a project, a release of its paths is the opposite, so the retry exits 1.

**Cost.** That entry has about 16 more bytes and two more reads for each of the project's files.

**Tests.** `TestRetryAfterALostReplyDoesNotUndoTheOppositeCommand`,
`test/reproductions/wrong/retried_project_protect_undoes_unprotect.py`.

**Regression test.** `testRetriedProtectKeepsLaterRelease` in `test/regressions`.
