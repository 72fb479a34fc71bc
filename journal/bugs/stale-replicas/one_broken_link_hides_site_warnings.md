# One cut link hides the warnings of a site's stores and gateways

**Found by** an independent test of the fixes of the core (a model).

**How it showed.** A site had no link to the leader of `durability`. A disk and the gateway of that site failed, and 30 s later
`status` showed neither `disk_failed` nor `node_down`.

**Cause.** A core whose `durability` replica was 15 s stale stopped probing its nodes, and kept reporting their last answers.

**Fix.** It probes the nodes that its replica knows. Staleness now blocks only the activation of a version, which needs every store.

**Cost.** Until the replica catches up, the core misses a new store, and reports one that has moved or been declared lost as down.

`status` at that site also [said that it cannot reach a majority](one_broken_link_makes_status_deny_majority.md).

**Tests.** `TestCoreWithAStaleReplicaListsItsNodes`, `test/reproductions/wrong/one_broken_link_hides_site_warnings.py`.

**Regression test.** `testStatusOfStaleCore` in `test/regressions`.
