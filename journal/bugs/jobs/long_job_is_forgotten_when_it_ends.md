# A long job is forgotten when it ends

**Found by** an independent test, with the script `long_job_is_forgotten_when_it_ends.py`.

**Symptom.** After 32 short jobs beside one long job, the next `protect --detach` deletes the record of the long one, which ended last.

**Cause.** Ended jobs were deleted in the order of their IDs.

**Fix.** From version 5 on, they are deleted in the order of their last reports. A schedule can end long after its last report, so schedules have 32 records of their own.
A stored end time would be exact, but would change the record of every job.

**Test.** `TestJobThatEndsLastIsKept`.
