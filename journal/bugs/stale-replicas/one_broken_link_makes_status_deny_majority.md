# With one link cut, `status` says that there is no majority

**Found by** an independent test of the fixes of the core (a model).

**How it showed.** A site had no link to the leader of `durability`. Its user's `protect` exited 0, and its `status` then said
"cannot reach a majority", refused durable writes, and counted no stripe.

**Cause.** A stale core answers `status` instead of failing, so the call never failed over. Only `site leave` asked another voter.

**Fix.** After a stale answer, `status`, `site list`, `site leave`, `disk remove`, `stripe approve-release` and the console's page for
administrators ask the other voters at once, and use the first current answer. It keeps the stale core's warnings about its own site.

**Cost.** The answer takes 2 s behind a cut link, as before, and up to 2.5 s longer if no voter is current.

**Tests.** `TestStatusIsStaleOnlyIfNoVoterIsCurrent`, `test/reproductions/wrong/one_broken_link_makes_status_deny_majority.py`.

**Regression test.** `testStatusOfStaleCore` in `test/regressions`.
