# Admission counts space that ext4 does not offer

**Found by** a tester (a model), on 359f116d.

**Symptom.** Pledges equal the sizes of ext4 disks, and users write until they are refused. After two sites are lost, stripes stay degraded, some without margin. With pledges of 80% all are repaired.

**Cause.** `getDiskRoom` subtracts only fragments from the file system's size. The blocks reserved for root, the store's reserve and other files exceed the slack of 2%.

**Fix.** From federation version 5, a disk's record has `unusable_bytes`: its size minus its fragments and its free space beyond the store's reserve. Admission subtracts that.
Lowering the recorded size instead was rejected, since `disk list` and the balancing of disks use it.

**Cost.** A region whose disks are the limit refuses writes earlier, on ext4 by about a tenth of a small disk. A log entry follows when other files take a twentieth of the free space, or give back a twentieth of the disk.
Smaller changes go unrecorded, and files that are written after an admission can still take its room.

**Test.** `TestAdmissionCountsOnlyTheFreeSpaceOfADisk`.
