# A narrowing restricts a path to which no link led

**Found by** an independent test of the link fixes (a model).

**How it showed.** With `latest -> runs/r1`, the text `../latest/../shared` restricted the unrelated `shared`, or gave
exit code 6.

**Cause.** A regression of [following former targets](narrowing_ignores_former_link_target.md), which also took every
link for a former directory.

**Fix.** It does so only if a path beneath it has a copy, or the file system has no link there now.

**Cost.** A narrowing with links keeps the paths of the saved directories in memory.

**Tests.** `TestRegions//a_narrowing_takes_no_link_for_a_directory`,
`test/reproductions/placement/narrowing_restricts_path_that_no_link_reached.py`.
