# The reported staleness can be too low

**Found by** a review of [the change for full links](../../decisions/core-on-full-links.md) against the promises (a model). It was not seen in a running federation.

**Cause.** `Stat`, `List` and `GetTotals` took the replica's staleness after their read. A replica that caught up in between reported an old answer as current.

**Fix.** `PrepareRead` returns the time up to which the replica is confirmed before the read, and the reply counts from it.

**Test.** `TestStalenessCoversAChangeThatIsAppliedAfterTheRead`. It uses the new result, so it does not compile without the fix.

**Cost.** The staleness includes the duration of the read.
