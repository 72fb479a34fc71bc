# `--no-scan` follows a link that the index does not have yet

**Found by** a review of the link fixes (a model), and then reproduced.

**How it showed.** A project had `data/scan -> ../current/scan`, `current -> v1` and `v1/scan`. `current` was redirected to `v2`, and
`project add --links content --no-scan` exited 0 before the agent had indexed that. The project kept `current -> v1`, lost `v1/scan`,
and shared `v2/scan`.

**Cause.** The request pinned the index, but the agent resolved the chain in the file system.

**Fix.** With `--no-scan`, from federation version 3 on, the agent follows the indexed version of each link and directory. An agent
of an earlier release ignores the request's new field.

**Tests.** `TestUnscannedChainResolvesAsIndexed`, `test/reproductions/wrong/unscanned_chain_drops_needed_target.py`.

**Regression test.** `testUnscannedAdditionKeepsIndexedChain` in `test/regressions`.
