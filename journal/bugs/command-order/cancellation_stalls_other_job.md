# `job cancel` stalls the collection's other jobs for 45 s

**How it showed.** A job with an upload of 3 s took 48 s after another job of its collection was cancelled. A run of a schedule
with a shorter interval would count as failed.

**Cause.** A cancellation makes the calls of every running attempt in the collection stale. The commit of a snapshot took that
for an outage, and repeated the call with the same read index until its timeout.

**Fix.** The first stale call ends the attempt, whichever call it is. The next attempt has a later index.

**Tests.** `TestCancellationDoesNotStallAnotherJob`.
