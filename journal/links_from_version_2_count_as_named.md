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

**Status: open.** The first result is worse than the bug. An item has only the hash of a link, and cbb6760 kept no text, so no node knows
where an unsaved link led once the origin has lost it. Adopting only while every link resolves would avoid that loss, but not the two leaks,
and would make a revocation wait for an agent. The history also has only 256 paths of an addition, beyond which a named file and a
target look alike.

**Tests.** `test/reproductions/access/link_from_version_2_keeps_serving_its_content.py` and
`test/reproductions/placement/chain_link_from_version_2_restricts_its_directories.py`, both expected failures.
