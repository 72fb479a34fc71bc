# A store that stays down leaves a lost group without a target

**Found by** a tester (a model), on 359f116d.

**Symptom.** In a region of five sites, the group of a dead store is rebuilt at the spare site. When another site is lost, the stripe stays at margin 1, unless that store was declared lost.

**Cause.** The dead store's site may take only its former group, so repair needs an exchange. `listRestrictedSites` finds such sites by their failed disks, and a dead store's disks are not marked as failed.

**Fix.** A site is also restricted while a store with a fragment of the stripe is down. The exchange now plans each of its two moves at the one site that it needs, so no preferred site hides that.

**Cost.** A brief outage of such a store can cause one needless copy, for a stripe that has no other target.

**Test.** `TestDeadStoreIsNoObstacleToAnExchange`.
