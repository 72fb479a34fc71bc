# One power loss makes every audit exit 5

**Found by** an independent test (a model): `power_loss_makes_audit_fail_permanently.py`.

**How it showed.** After a power loss between the write of a record and its fsync, `audit` of any name reported "record N has size 0", permanently.

**Cause.** ext4 can commit a file's new size without its data. Only a short last record counted as torn.

**Fix.** An invalid record also counts as torn if its part of some sector is all zeros. As for a short file, the records before it must reach the size
that the inventory and the other sites know, which covers every served read. Any other damage is reported as before.

**Test.** `TestUnwrittenSectorsEndASegmentOnlyAfterItsSyncedRecords`, `TestChangedByteIsNotTakenForAnUnwrittenSector`.
