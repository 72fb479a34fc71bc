# After `core restore`, a site with two stores holds two groups of one stripe

**Found by** an independent test of suspected losses (a model).

**Trigger.** rare fault. After a backup, a repair moves a group to the spare site. `core restore` forgets that, and
the old store returns, so the spare's store keeps its files. The spare site adds a second store, and a third site's
store is declared lost.

**Expected.** the spare site refuses the second group, as it does with one store, or first deletes the kept one.

**Got.** it has six fragment files of the stripe, three of each group, still after 20 s. No data was lost.

**Cause.** A store looked for kept groups only on its own disks.

**Fix.** After a restore, the target of a repair asks the site's other stores first. Recording kept groups in the
manifest would have needed a new log command.

**Cost.** Such a repair fails at that site while another of its stores is down and not lost.

**Tests.** `TestStoreRefusesAGroupWhileItsSiblingKeepsAnother`,
`test/reproductions/placement/second_store_takes_second_group.py`.

**Regression test.** `TestSecondStoreTakesNoSecondGroupAfterARestore` in `test/regressions`.
