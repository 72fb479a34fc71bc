# A repeated `site add-node` gives the store's epoch to its refused clone

**Found by** an independent test of the list of promises (a model).

**How it showed.** After `site add-node` was run again for a stopped store, its refused clone took the epoch.

**Cause.** An enrolment clears the holder, and without a holder every claim was admitted.

**Fix.** Until the next claim, a copy with an earlier key stays refused if it was refused before or has an earlier
epoch. `node select` can still choose it. Admitting only the new key was rejected: an interrupted enrolment would stop
the running store.

**Test.** `TestEnrolmentDoesNotAdmitARefusedCopy`.
