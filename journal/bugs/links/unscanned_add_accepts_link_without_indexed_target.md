# `project add --no-scan` accepts a link without its indexed target

**Found by** an independent test of the fixes of links (a model).

**How it showed.** A link was redirected, and its former target deleted. Before the agent had indexed that, `project add --no-scan`
exited 0 and pinned the indexed link as dangling, although the index had its target.

**Cause.** A regression of [the fix for unscanned chains](unscanned_chain_drops_needed_target.md), which took links and directories
from the index, but files from the file system.

**Fix.** Every indexed entry comes from the index, except a link whose text the stat cache lacks.

**Tests.** `TestUnscannedChainResolvesAsIndexed`, `test/reproductions/wrong/unscanned_add_accepts_link_without_indexed_target.py`.

**Regression test.** `testUnscannedAdditionPinsIndexedTarget` in `test/regressions`.
