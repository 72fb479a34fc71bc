# A running store can be declared lost while its site is away

**Found by** an independent test of stores and repair (a model).

**Trigger.** plain use with a wrong store name. `site away`, with all nodes running; then `node declare-lost store`.

**Expected.** a refusal, as when the site is up.

**Got.** exit code 0, and the store's group is rebuilt at another site during the window.

**Runs.** 2 of 2; 1 of 1 control passed.

**Cause.** The store was marked down although it reported to another core, the command checked heartbeats only at the
own core, and the state machine did not check that the store was down.

**Fix.** A store counts as reporting if any core has a recent heartbeat, both for marking it down and for the
declaration. Under version 3 the state machine refuses the declaration of a store that is up again.

**Cost.** The declaration asks the other cores, for up to 2 s.

**Test.** `TestStoreThatReportsToAnotherCoreIsNotMarkedDown`, `TestLateDeclarationDoesNotLoseAStoreThatReportsAgain`,
and `test/reproductions/other/running_store_declared_lost_while_away.py`.

**Regression test.** `testRunningStoreIsNotDeclaredLost` in `test/regressions`.
