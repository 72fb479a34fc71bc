# What `--links content` pinned before version 3 counts as named

**Found by** the authors of the fixes for [removed links](removed_link_keeps_serving_its_content.md) and
[chain links](snapshot_chain_link_restricts_its_directories.md) (models), and then reproduced with cbb6760.

**How it showed.** After the upgrade, `project remove` of a link exited 0, and a member still read its target. In another
project, `protect PROJECT: --region north` exited 6, because a link that a chain passed through had once led to another region.

**Cause.** cbb6760 gave a link's target the same rule as a path that the owner had named, and recorded no link.

**Status: open.** No fix was built. A project that named both a link and its target has the same items and rules as one that
named only the link. Taking every such target for unnamed would remove named files with a link (P78), and leave a named link out
of a narrowing (P46). Only the audit records tell the two apart, and they omit paths of a large request. The index also has
only the hash of a link, so a migration would need a new exchange with each agent.

**Tests.** `test/reproductions/access/link_from_version_2_keeps_serving_its_content.py` and
`test/reproductions/placement/chain_link_from_version_2_restricts_its_directories.py`, both expected failures.
