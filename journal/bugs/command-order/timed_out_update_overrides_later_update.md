# A `project update` that timed out is applied after a later one

**Found by** an independent test of the core (a model).

**How it showed.** An update timed out with a confidential version. The owner put the earlier file back with its mtime,
and a second update exited 0. The link recovered, and members read the confidential version.

**Cause.** An update without differences publishes no stage, so the late stage did not count as outdated.

**Fix.** An update marks the paths that it has compared, and updates and additions of those paths check the marks.

**Cost.** An addition or update starts again if an update of the same paths ends meanwhile, also one without
differences.

**Tests.** `TestCommandOrder`, `test/reproductions/access/timed_out_update_overrides_later_update.py`.
