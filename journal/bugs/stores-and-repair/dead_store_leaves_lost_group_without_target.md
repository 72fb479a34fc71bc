# A store that stays down leaves a lost group without a target (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** In a region of five sites, the group of a dead store is rebuilt at the spare site. When another site is lost, the stripe stays at margin 1, unless that store was declared lost.

**Cause.** The dead store's site may take only its former group, so repair needs an exchange. `listRestrictedSites` finds such sites by their failed disks, and a dead store's disks are not marked as failed.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/dead_store_leaves_lost_group_without_target.py`, which is expected to fail.
