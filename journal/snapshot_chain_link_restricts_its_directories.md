# A traversed link that was pinned from a snapshot restricts its directories

**Found by** the author of [the fix for current links](project_narrowing_restricts_directories_behind_alias.md) (a
model), and then reproduced.

**How it showed.** `figure -> latest/figure` was added with `--snapshot` and `--links content`. `protect PROJECT:
--region north` exited 6, because `latest` had once led to a directory in another region.

**Cause.** A path has one rule in a project. That of `latest` is `FIXED` instead of `CHAIN_LINK`, so it counts as added
by name, and passes on the region to each directory to which it has led.

**Status: open.** That fix does not reach this case. A rule kind for fixed chain links was not tried, for lack of time.
Projects still follow former targets, since content outside its region was worse.

**Test.** `test/reproductions/placement/snapshot_chain_link_restricts_its_directories.py`, an expected failure.
