# The target of a dangling link leaves the link's region

**Found by** an independent test of the core (a model), and then reproduced.

**How it showed.** A narrowed directory had a dangling link. The link was deleted and its target appeared. A `protect` saved
the target in the wide region, in a snapshot that still had the link.

**Cause.** Only existing targets got a rule.

**Fix.** The path at which a chain dangles gets the rule too, if its first link is in a restricted directory, is being narrowed, or
is in the agent's record of narrowings. A project's narrowing restricts the targets of its pinned links even if they have no copy.
As for any target, the link fails with exit code 6 if that path has an unrelated region.

**Failed attempt.** Giving every absent target a rule failed
`TestRegions//an_earlier_release's_rule_on_a_traversed_link_passes_on_no_region`. A link with a rule of its own that has led to a
restricted path counts as narrowed by name. So a link to which cbb6760 gave a rule only for a traversal would, after dangling once,
restrict every directory that it later leads to, for good. The record tells the two apart. That test and its sibling made such a rule
with a dangling chain, and now use one that leaves the collection.

**Later.** A project's dangling link that enters a directory and leaves it with `..` is covered too, since
[the project and the index](../../decisions/links-in-saving.md) tell a directory from a link. For a dangling link that only cbb6760 has narrowed by
name, nothing records the request, so repeating it is an upgrade step.

**Tests.** `TestRegions//the_absent_target_of_a_link_gets_its_rule` and `the_absent_target_of_a_named,_pinned_or_chained_link_gets_its_rule`;
`absent_link_target_leaves_region.py` and `absent_target_of_named_link_leaves_region.py` in `test/reproductions/placement`.
