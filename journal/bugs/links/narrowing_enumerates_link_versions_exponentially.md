# A narrowing enumerates the versions of links exponentially

**Found by** an independent test of the link fixes (a model).

**How it showed.** With 14 links that led to one another differently in six snapshots, it still ran after 100 s, and the
agent had used 2.9 GB.

**Cause.** A regression of [following former targets](narrowing_ignores_former_link_target.md), which listed every
combination of versions.

**Fix.** The search visits each pair of a link and its remaining components once.

**Not fixed** (from reading the code). If a chain meets a link with several versions twice with different components, or
has 39 links, pruning could miss a target, so that search stays exhaustive.

**Tests.** `TestChainSearchVisitsEachLinkVersionOnce`,
`test/reproductions/hang/narrowing_enumerates_link_versions_exponentially.py`.
