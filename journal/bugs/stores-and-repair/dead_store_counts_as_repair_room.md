# The pledge of a site whose only store is declared lost counts as room for repair

**Found by** an independent test of the core (a model).

**Trigger.** eight sites with equal pledges. One store dies, and its administrator runs `node declare-lost`. An
owner then protects files until exit code 6. Two other sites are destroyed and declared lost.

**Expected.** every write accepted after the declaration is repaired.

**Got.** 18 files are accepted instead of 15, and 10 of 18 stripes stay at margin 1 with nothing pending; the five
survivors are full.

**Runs.** 2 of 2; 1 of 1 control (the whole site is declared lost) passed.

**Cause.** The capacity of a site included its failed disks, and a lost store has only those.

**Fix.** Under version 3 the width of a stripe and the room for repair count only disks that work and are not being
removed.

**Cost.** A region with failed disks refuses writes earlier.

**Test.** `TestLostStoreIsNoRoomForRepair`, and `test/reproductions/hang/dead_store_counts_as_repair_room.py`.
