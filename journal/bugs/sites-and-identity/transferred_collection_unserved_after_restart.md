# A restart ended the serving of a transferred collection

**Found by.** An independent test of sharing (a model).

**How it showed.** After `transfer`, `user disable` and a restart of the agent, each read by the new owner exited 3.

**Cause.** The agent learned its collections only from `BeginEpoch`, which is refused for a disabled owner.

**Fix.** An agent without an epoch gets the collections that it serves with the authorization of the read.

**Cost.** None.

**Test.** `TestRestartedAgentOfADisabledOwnerServesATransferredCollection`.

**Regression test.** `testTransferredCollectionIsServedAfterRestart` in `test/regressions`.
