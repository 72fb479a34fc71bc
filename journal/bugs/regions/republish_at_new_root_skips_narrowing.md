# After `unpublish`, a `publish` of another root skips the narrowing

**Found by** an independent test of the clients (a model).

**How it showed.** `publish NEW_ROOT --region north` exited 0 with fragments outside north. The same sequence widened a
collection that had stripes.

**Cause.** The agent skipped the narrowing for another root, expecting the registration to be refused. It did not know
of the `unpublish`.

**Fix.** For another root the agent reads the collection linearizably, and either refuses or narrows.

**Tests.** `TestRegions//publish`, `test/reproductions/placement/republish_at_new_root_skips_narrowing.py`.

**Regression test.** `testRepublishAtNewRootKeepsRegions` in `test/regressions`.
