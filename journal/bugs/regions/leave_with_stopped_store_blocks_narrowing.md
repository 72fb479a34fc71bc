# A leave with a stopped store blocks later narrowings

**Found by** a tester (a model).

**Symptom.** A site whose store is declared lost leaves with exit code 0, and erases its disks. A later `protect --region` exits 4, because that site has not confirmed its deletions.

**Cause.** `checkDeletionsConfirmed` lets the leave skip an offline store, but a narrowing exempts only the deletions of expelled sites.

**Fix.** The departure waits for the deletions of a store that is down. If that store was declared lost, the site departs, but `site leave` names its disks
and exits 4 until `disk remove --erased` has attested each.

**Cost.** Such a leave needs the store, or those commands.

A failed disk of a running store had the same effect. Waiting for that too was at first rejected, since every leave after a wiped disk would depend on an operator.
It was [fixed later](leave_with_failed_disk_blocks_narrowing.md).

**Test.** `TestLeaveWaitsForTheDeletionsOfAStoppedStore`.
