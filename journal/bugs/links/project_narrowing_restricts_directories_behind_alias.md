# A project's narrowing restricts every directory behind a traversed link

**Found by** an independent test of the link fixes (a model).

**How it showed.** The project had only `figure -> latest/figure`. `protect PROJECT: --region north` restricted each
directory to which `latest` had led, or exited 6.

**Cause.** Only the narrowing of a project's path exempted traversed links. For the former directories it was a
regression of [following former targets](narrowing_ignores_former_link_target.md).

**Fix.** The listing marks the items with the rule `CHAIN_LINK`, which get a region only where a chain ends in them. The
agent alone cannot tell them from links that were also added by name.

**Cost.** Two fields in the listing protocol.

**Later.** The listing also marks a chain link that was pinned [from a snapshot](snapshot_chain_link_restricts_its_directories.md) or
[before version 3](links_from_version_2_count_as_named.md), which has no such rule.

**Tests.** `TestRegions//a_project's_traversed_link_gets_no_rule`,
`test/reproductions/placement/project_narrowing_restricts_directories_behind_alias.py`.
