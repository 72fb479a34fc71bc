# Adding one link shares the whole directory that it passes through

**Found by** an independent test of the clients (a model).

**How it showed.** With `latest -> runs/r1` and `paper/figure -> ../latest/figure`, `project add survey:paper/figure
--links content` shared and mirrored all of `runs/r1`.

**Cause.** `latest` was pinned for the chain, and then checked as a link whose own target must be complete.

**Fix.** A link that is pinned only for a chain adds no target. From federation version 3 on it gets the rule
`CHAIN_LINK`, so that updates treat it alike. Adding it by name or with its directory replaces that rule.

**Earlier additions.** From version 4 on, what version 2 shared this way is [withheld](links_from_version_2_count_as_named.md), since no named
link ends there.

**Tests.** `TestSnapshots/alias`, `TestTargetFromVersion2IsSharedOnlyWhileANamedLinkReachesIt`,
`test/reproductions/access/link_through_alias_shares_whole_directory.py`.
