# A project's narrowing restricts an absent path behind a replaced link

**Found by** an independent test of [the fix for absent targets](absent_link_target_leaves_region.md), which caused it (a model).

**How it showed.** `data`, a saved link to `run1`, became a directory. A project with a new link to `data/table` was narrowed.
`run1/table`, which had never existed, got a rule, or the command exited 6 for the region of `run1`.

**Cause.** The search for absent targets followed every saved version of the links that the project had not pinned.

**Fix.** It ignores a link that a file or directory has replaced in the stat cache. Saved targets of such a link still get the rule.

**Tests.** `TestRegions//the_absent_target_of_a_named,_pinned_or_chained_link_gets_its_rule`, and
`test/reproductions/placement/former_link_restricts_unrelated_absent_path.py`.
