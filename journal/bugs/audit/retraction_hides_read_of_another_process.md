# A retraction hides a served read of another process

**Found by** a review of the provisional records, and reproduced in a package test.

**Trigger.** The clock is behind the start of the last segment, and the core restarts. Both processes then count single
nanoseconds from that start. A refused read of one gets the time of a served read of the other, and `audit` omitted
both for good if they had the same user, name and action. A pending record hid any earlier record with its time.

**Cause.** A retraction named its record by the time and those three fields.

**Fix.** It names the segment and the time, since processes share no segment. Pending records hide only those of their own process.

**Test.** `TestRetractionHidesNoServedReadOfAnotherProcess`.
