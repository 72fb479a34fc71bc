# A traversed link that was pinned from a snapshot restricts its directories

**Found by** the author of [the fix for current links](project_narrowing_restricts_directories_behind_alias.md) (a
model), and then reproduced.

**How it showed.** `figure -> latest/figure` was added with `--snapshot` and `--links content`. `protect PROJECT:
--region north` exited 6, because `latest` had once led to a directory in another region.

**Cause.** A path has one rule in a project. That of `latest` is `FIXED` instead of `CHAIN_LINK`, so it counts as added
by name, and passes on the region to each directory to which it has led.

**Fix.** A `FIXED` link counts as a chain link if the project's
[record of link targets](removed_link_keeps_serving_its_content.md) has it only as a target. This needs version 3.

**Tests.** `TestRegions//a_project's_traversed_link_gets_no_rule`,
`test/reproductions/placement/snapshot_chain_link_restricts_its_directories.py`.
