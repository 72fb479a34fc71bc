# One unrepairable stripe blocks every site's leave (open)

**Found by** a tester (a model).

**Symptom.** A region of four sites loses one, whose group then has no target. `site leave` of a site outside the region exits 4 indefinitely, although it never held a fragment.

**Cause.** `checkStoresWereRead` waits for every store that has a group, including one that was lost before the leave began.

**Fix.** None is recorded.

**Test.** `test/knownissues/hang/unrepairable_stripe_blocks_every_leave.py`, which is expected to fail.
