# A transferred collection's stripe without a repair target is not rewritten

**Found by** an independent test of the operator's tools (a model).

**Trigger.** A collection is transferred, and its new owner has yet to run `publish --move`. A site is lost, and no site can take its group.

**Got.** The stripe stays degraded. `status` advises more sites, disks or pledges, but not the move.

**Cause.** Only the owner's agent rewrites a stripe. The former agent skips the collection, since it no longer acts for its owner.

**Open.** No fix was built: the former agent would need keys and a right to write that the transfer has ended.

**Test.** `test/knownissues/hang/transferred_collection_stays_degraded_without_target.py`.
