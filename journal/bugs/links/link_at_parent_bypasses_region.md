# A link that replaces a narrowed path's parent bypasses its region

**Found by** an independent test of the core (a model), and then reproduced.

**How it showed.** `data/patients` was narrowed. `data` was moved to `moved`, with a link in its place. `protect survey:`
saved a new `data/patients/new`, now `moved/patients/new`, in the wide region. `protect survey:moved` instead restricted all
of `moved`.

**Cause.** Only links beneath a rule passed on its region. The search of a partial protect also took the changed
ancestor for such a link.

**Fix.** A protect resolves the ancestors of all restricted paths, and treats the path at which each now is as a link's
target. The search ignores changes outside the restricted paths.

**Cost.** A protect of a whole collection with links and rules now lists the rules too. Every such protect takes one `stat` for
each directory above a rule. Not timed.

**Later.** A rule also [follows a rename](../regions/renamed_directory_leaves_its_region.md).

**Tests.** `TestRegions//a_rule_follows_a_link_that_has_replaced_its_parent`,
`test/reproductions/placement/link_at_parent_bypasses_region.py`.
