# After an interrupted `publish`, `protect` committed an empty snapshot

**Found by.** An independent test of the agent (a model).

**How it showed.** `unpublish`, then a `publish` that was interrupted after its registration. Each `protect` exited 0
with 0 of 20 files.

**Cause.** The agent kept the old incarnation, so its cache counted as equal to the emptied index. The core accepted the
confirming batch, because it supplied the current incarnation itself.

**Fix.** Each batch names the incarnation that its scan assumed, and the core refuses any other. That ends the epoch,
and the next one lists the index. After a failed registration the agent also reads the collection before each scan,
which covers its options and works with cores of cbb6760.

**Cost.** One linearizable read for each scan between a failed registration and the next `publish`.

**Test.** `TestScanAfterARegistrationWithoutResponseFillsTheIndex`.
