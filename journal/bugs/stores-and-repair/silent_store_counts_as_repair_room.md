# A store that stays down counts as room for repair

**Found by** a tester (a model), on 359f116d.

**Symptom.** A site's only store is down beyond the grace period, while its core runs. Writes that are accepted then cannot all be repaired after two other sites are lost. They can if the store was [declared lost](dead_store_counts_as_repair_room.md).

**Cause.** The grace period turns a silent site into a lost one, but not a silent store, so `countUsableBytes` keeps counting its disks.

**Fix.** The core that plans a stripe marks the disks of every store beyond its grace period as failed in its private table. That needs no federation version.
Recording the store as lost was rejected: that also gives up its copies for other commands, and an unreadable store that still reports would undo it at once.

**Cost.** Such a region refuses writes earlier. The state machine still counts the store, so reservations that are planned at the same moment can exceed the limit by their own size.

**Test.** `TestStoreBeyondItsGracePeriodIsNoRoomForRepair`.
