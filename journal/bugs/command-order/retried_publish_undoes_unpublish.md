# A retried `publish` is applied again after `unpublish`, and members read the files again

**Found by** an independent test of the core (a model).

**Trigger.** ordinary fault. The link between the owner's site and the `access` leader stalls for 13 s. `publish`
starts at once; it and then `unpublish` fail over and exit 0. The link recovers. The agent restarts.

**Expected.** the collection stays unpublished, and a member's `cat` exits 5, as without the stall.

**Got.** `audit` shows a `publish` after the `unpublish`. After the agent's restart, a project member reads the
original.

**Runs.** 4 of 4; 2 of 2 controls passed.

**Cause.** `RegisterCollection` cleared `Unpublished` whenever its proposal arrived.

**Fix.** The agent passes its client's command ID and read index on, and the log rejects a registration after a
later `unpublish` or `publish`. [command-order.md](../../decisions/command-order.md) has the mechanism, the rejected options and the
cost.

**Not built.** A request ID would return the first result to the retry. That result says that the index is empty,
which is no longer true after the first attempt's batches.

**Test.** `TestLateCallOfEveryOrderedMethodIsRejected`, `TestAgentLeavesTheRetryToItsClient`, and
`test/reproductions/access/retried_publish_undoes_unpublish.py`.
