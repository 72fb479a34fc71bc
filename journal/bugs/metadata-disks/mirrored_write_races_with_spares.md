# A gateway's write of a key share races with the update of its spare disks

**Found by** seed 2 of the fault campaign on a binary with the race detector, in two gateways. It reported no other race.

**Cause.** `WriteMirrored` read the number of spares before it took the store's mutex. No wrong result was seen.

**Fix.** It reads them under the mutex. **Cost.** None.

**Test.** `TestSparesChangeDuringAMirroredWrite` under the race detector, which failed before the fix.
