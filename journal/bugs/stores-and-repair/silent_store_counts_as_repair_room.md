# A store that stays down counts as room for repair (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** A site's only store is down beyond the grace period, while its core runs. Writes that are accepted then cannot all be repaired after two other sites are lost. They can if the store was [declared lost](dead_store_counts_as_repair_room.md).

**Cause.** The grace period turns a silent site into a lost one, but not a silent store, so `countUsableBytes` keeps counting its disks.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/dead_store_counts_as_repair_room.py`, which is expected to fail.
