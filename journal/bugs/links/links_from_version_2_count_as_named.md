# What `--links content` pinned before version 3 counts as named

**Found by** the authors of the fixes for [removed links](removed_link_keeps_serving_its_content.md) and
[chain links](snapshot_chain_link_restricts_its_directories.md) (models), and then reproduced with cbb6760.

**How it showed.** After the upgrade, `project remove` of a link exited 0, and a member still read its target. In another
project, `protect PROJECT: --region north` exited 6, because a link that a chain passed through had once led to another region.

**Cause.** cbb6760 gave a link's target the same rule as a path that the owner had named, and recorded no link.

**Failed attempt.** Before a removal, the core published a stage that adopted the old targets. Each item outside the paths of the
history's additions became a target, and the agent resolved all links, as in an update. The first script then held, and so did the second
after any removal. Three variations on data of cbb6760 failed, each with exit code 0:

| Variation | Result |
|---|---|
| Another link of the project has been deleted at the origin | Its saved target left too, although that link stayed |
| The link is withdrawn from a tag | The tag still served the target, since it predates the adoption |
| The agent is offline | A member still read the target |

**Fix.** From version 4 on, readers derive those targets, and nothing is written. A stage without link events whose history omits paths may have pinned targets.
Each item outside the named paths is shared only if a named link reaches it through
[indexed targets](../../decisions/link-targets.md). The others are withheld: listed like withdrawn items, but with their holds. That needs no agent, covers each tag
by its own version, and deletes nothing, so all three variations hold.

**Costs.** Until the backfill has a link's text, its target is withheld, unless the project has not changed since it was pinned. The history has only 256 paths of an addition, beyond which a named file and a
target look alike; so do versions 2 and 3, until a project's first link event. Those files are withheld too after a later change, if the project has a link of their collection, or may have
lost one. See [named_file_of_version_3_is_withheld](named_file_of_version_3_is_withheld.md).

**Tests.** `TestTargetFromVersion2IsSharedOnlyWhileANamedLinkReachesIt` and
`TestChainLinkOfVersion2PassesOnNoRegion`. Since a rule is permanent, a project's narrowing first has the missing targets indexed.
