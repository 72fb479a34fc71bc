# A failed narrowing of a saved path beneath a link blocks later protects

**Found by** an independent test of the fixes of links (a model).

**How it showed.** `data/patients` was saved, and `data` became a link to `run1`, which was confirmed in one region.
`protect survey:data/patients --region OTHER` moved the copy and exited 3. New files of `run1/patients` then failed with exit code 6,
and so did the attempt to replace the pending rule.

**Cause.** A regression of [narrowing saved paths beneath links](../links/saved_path_beneath_link_cannot_be_narrowed.md), which began the rule
without checking the path to which later protects pass it on.

**Fix.** The agent first resolves that path. If a rule above, at or beneath it excludes the region, the command exits 6, names the
link and changes nothing.

**Cost.** To move the old copies to such a region, the owner must remove the link.

**Tests.** `TestRegions//a_narrowing_beneath_a_link_leaves_no_rule`,
`test/reproductions/hang/failed_narrowing_of_saved_path_blocks_protect.py`.
