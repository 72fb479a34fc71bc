# A slow `protect PROJECT:` superseded the version that a later one had saved

**Found by** an independent test of the core (a model).

**How it showed.** While a stripe was uploaded, one of its files was edited, and `project update` and a second protect
exited 0. After the first protect had ended, `cat --snapshot 0` returned the older version.

**Cause.** A pin was ordered by the commit of its stripe.

**Fix.** It is ordered by the stripe's reservation, with the index that orders
[late pins](timed_out_project_protect_becomes_latest.md). A stripe whose groups have all been reassigned counts from the
first remaining assignment.

**Test.** `TestLatePinDoesNotSupersedeALaterProtect`, and
`test/reproductions/wrong/slow_project_protect_supersedes_later_one.py`.

**Regression test.** `testSlowProtectKeepsLaterVersion` in `test/regressions`.
