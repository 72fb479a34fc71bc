# A leave with a stopped store blocks later narrowings

**Found by** a tester (a model).

**Symptom.** A site whose store is declared lost leaves with exit code 0, and erases its disks. A later `protect --region` exits 4, because that site has not confirmed its deletions.

**Cause.** `checkDeletionsConfirmed` lets the leave skip an offline store, but a narrowing exempts only the deletions of expelled sites.

**Fix.** The departure waits for the deletions of a store that is down. If that store was declared lost, the site departs, but `site leave` names its disks
and exits 4 until `disk remove --erased` has attested each.

**Cost.** Such a leave needs the store, or those commands.

**Open.** A failed disk of a running store has the same effect, until the site attests it. Waiting for that too would make every leave after a wiped disk depend on an operator,
which the recovery promise does not permit. `test/knownissues/hang/leave_with_failed_disk_blocks_narrowing.py` is expected to fail.

**Test.** `TestLeaveWaitsForTheDeletionsOfAStoppedStore`.
