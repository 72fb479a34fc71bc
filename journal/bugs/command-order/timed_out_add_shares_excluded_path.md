# A `project add` that timed out shares a file that was excluded since

**Found by** an independent test of the core (a model).

**How it showed.** An addition timed out in a stalled link, and `publish --exclude FILE` exited 0. The link recovered,
and members read the durable copy of FILE.

**Cause.** An addition was not ordered with a change of its collection's exclusions.

**Fix.** A registration that changes options marks them, and additions and updates of that collection check the mark.

**Cost.** An addition or update starts again if the options change meanwhile.

**Tests.** `TestCommandOrder`, `test/reproductions/access/timed_out_add_shares_excluded_path.py`.
