# A stripe without a target is not rewritten after the loss of a store or its disks

**Found by** a tester (a model), as a gap of [the rewrite after the loss of a site](stripe_stays_degraded_after_lowered_pledges.md).

**Symptom.** After `node declare-lost`, or the failure of all disks of a running store, a stripe without a target kept a margin of one site, although new writes got two.
Such a lost store also blocked the leave of every other site.

**Cause.** `ListOverdueStores` required an offline store, but the declaration clears `Down`. Nothing examined the groups of a running store.

**Fix.** A store that was declared lost is overdue. A group with more than one disk that has failed for the grace period counts as lost too.

**Cost.** While a store has two such disks with fragments and its site releases none, each compaction plan reads the collection's stripes in that store.

**Not covered.** A group without a target that is only damaged, or has one failed disk, is not rewritten.

**Test.** `TestGroupOfADeclaredLostStoreWithoutATargetIsUnrepairable`, `TestGroupOnFailedDisksIsUnrepairableOnlyWithoutATarget`.
