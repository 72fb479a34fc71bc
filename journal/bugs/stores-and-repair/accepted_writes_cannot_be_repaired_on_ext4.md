# Admission counts space that ext4 does not offer (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** Pledges equal the sizes of ext4 disks, and users write until they are refused. After two sites are lost, stripes stay degraded, some without margin. With pledges of 80% all are repaired.

**Cause.** `getDiskRoom` subtracts only fragments from the file system's size. The blocks reserved for root, the store's reserve and other files exceed the slack of 2%.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/accepted_writes_cannot_be_repaired_on_ext4.py`, which is expected to fail.
