# After any restore, a site that has removed a store takes no repair, for good

**Found by** an independent test of restores and regions (a model).

**Trigger.** a site follows "Remove a store" (`disk remove` of each disk, then stop it). The metadata is restored
and the restore released. Then another site's group needs that site.

**Expected.** the group is rebuilt there.

**Got.** still degraded after 90 s; "the repair of group 2 of stripe 1 has failed at least 5 times". `status` does
not name the removed store.

**Runs.** 2 of 2; 1 of 1 controls and 1 of 1 runs of cbb6760 passed.

**Cause.** Since the fix of `second_store_takes_second_group`, the target of a repair needed an answer from every
other store of its site that was not declared lost, for every stripe and for ever after a restore.

**Fix.** It asks only about stripes that predate the last restore. It skips a store without a working disk, and one
that went down after it had reconciled its disks with the release.

**Cost.** Until that reconciliation, a stopped store with working disks still blocks the repair of those stripes at
its site.

**Tests.** `TestRepairAsksOnlySiblingsThatMayKeepAGroup`,
`test/reproductions/hang/removed_store_blocks_repair_after_restore.py`.
