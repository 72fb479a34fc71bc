# The target of a dangling link leaves the link's region

**Found by** an independent test of the core (a model), and then reproduced.

**How it showed.** A narrowed directory had a dangling link. The link was deleted and its target appeared. A `protect` saved
the target in the wide region, in a snapshot that still had the link.

**Cause.** Only existing targets got a rule.

**Fix.** The path at which a link in a restricted directory dangles gets the rule too. As for any target, the link fails with
exit code 6 if that path has an unrelated region.

**Still open** for a chain of links, and for a link that was narrowed by name or through a project.

**Failed attempt.** Giving every absent target a rule failed
`TestRegions/an_earlier_release's_rule_on_a_traversed_link_passes_on_no_region`. A link with a rule of its own that has led to a
restricted path counts as narrowed by name. So a link to which cbb6760 gave a rule only for a traversal would, after dangling once,
restrict every directory that it later leads to, for good. Telling the two apart needs a new kind of rule.

**Tests.** `TestRegions/the_absent_target_of_a_link_gets_its_rule`,
`test/reproductions/placement/absent_link_target_leaves_region.py`. Expected to fail:
`test/reproductions/placement/absent_target_of_named_link_leaves_region.py`.
