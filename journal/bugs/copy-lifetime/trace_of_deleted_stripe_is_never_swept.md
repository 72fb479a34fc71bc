# A deleted path stayed in the metadata as the trace of a deleted stripe

**Found by.** The durability simulation, once every seed ran under versions 2 and 3.

**Symptom.** Seed 50 of version 3 ended with the trace of a stripe that was gone.

**Cause.** The deletion of a copy gave its path a trace of each stripe that its blob had left, also of one that was
gone. Only the end of a stripe schedules a sweep of traces, so none followed.

**Fix.** From federation version 3 on, no trace is written for such a stripe.

**Test.** `TestBlobSchedulesOnLossyLog`.
