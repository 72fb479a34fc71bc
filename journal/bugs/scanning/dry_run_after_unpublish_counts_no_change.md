# `publish --dry-run` counted no change after `unpublish`

**Found by.** An independent test of the agent (a model).

**How it showed.** It reported `changed_count` 0, and the next `publish` 3. It also accepted another root.

**Cause.** The dry run used the agent's own record of the collection, which no `unpublish` updates.

**Fix.** It reads the collection linearizably, and refuses another root, another agent's collection, a transferred one
and a project's name. Another user's name stays hidden, so only `publish` itself refuses that.

**Cost.** One linearizable read.

**Test.** `TestDryRunReadsTheCurrentCollection`.

**Regression test.** `testDryRunAfterUnpublish` in `test/regressions`.
