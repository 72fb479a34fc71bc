# The leave of a lost site blocks later narrowings

**Found by** a tester (a model), as a gap of [the fix for stopped stores](leave_with_stopped_store_blocks_narrowing.md).

**Symptom.** A site is stopped and declared lost. Its `site leave` exits 0 with fragments on its disks, and every later narrowing of their stripes exits 4.

**Cause.** The departure skips the deletions of an offline site, and `checkDisksErased` covered only stores that were declared lost.

**Fix.** The site still departs at once. `site leave` names the disks of every store with queued deletions, and exits 4 until `disk remove --erased` has attested each.
That needs no node of the site, so a destroyed site can leave.

**Cost.** One more command for each disk of a lost site that has held a fragment.

**Test.** `TestLeaveOfALostSiteWaitsForTheErasureOfItsDisks`.
