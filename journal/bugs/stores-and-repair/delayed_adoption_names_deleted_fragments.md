# A delayed adoption commits a manifest that names deleted fragments

**Found by** a review of the code (a model).

**Trigger.** An adoption is delayed while the holder returns, the adopting store deletes its surplus copy, and the
holder fails again. The margin is then overstated until the next reconciliation.

**Cause.** An adoption was fenced only by the generation of the group, which an outage does not change.

**Fix.** The request has the log index of the manifest under which the store verified its fragments. `Apply` refuses
it if the site that holds the group, or one of its stores or disks, has returned since, and the store verifies again.
It needs federation version 3.

**Test.** `TestAdoptionIsRefusedAfterTheHolderHasReturned`. It was reproduced in the state machine only.
