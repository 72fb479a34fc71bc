# One unrepairable stripe blocks every site's leave

**Found by** a tester (a model).

**Symptom.** A region of four sites loses one, whose group then has no target. `site leave` of a site outside the region exits 4 indefinitely, although it never held a fragment.

**Cause.** `checkStoresWereRead` waits for every store that has a group, including one that was lost before the leave began.

**Fix.** Once the leaving site has no fragment left on a working disk, the check skips the stores that are lost or beyond their grace period. Keeping empty disks cannot help those.
Comparing the times of the outage and of the leave was rejected, since an outage of the leaving site restarts its state's time.

**Cost.** A site can leave although it could have taken a lost group again.

**Test.** `TestSiteLeavesBesideAStripeWithoutATarget`.
