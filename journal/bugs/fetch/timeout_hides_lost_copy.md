# A fetch of a lost copy reported only its timeout

**Found by.** `TestLostStripe`, once, on a machine with a load of several hundred.

**Symptom.** `fetch --source durable --timeout 2s` said "no progress for 2s" about a file that `stat` showed as lost.

**Cause.** The loss replaced the error of a failed fragment read. If the timeout came before the first pass had failed,
because the stores were slow or silent, there was no error to replace, although the listing had said that the copy is lost.

**Fix.** The loss is reported unless the read has failed with a final error. It costs nothing.

**Test.** `TestLostCopyIsReportedWhetherOrNotStoresAnswer`. `TestLostStripe` keeps its steps and assertions, and now runs in
virtual time, because it also needed the listing within 2 s of real time.
