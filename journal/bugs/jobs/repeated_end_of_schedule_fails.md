# A repeated `protect --every off` exits 3

**Found by** the check of the promises.

**Symptom.** After an interruption that had already ended the schedule, the repeated command fails.

**Cause.** It looked only for an active schedule.

**Fix.** It succeeds if the user has had a schedule of that path, and no other schedule saves it. A mistyped path still exits 3.

**Test.** `TestEndOfAScheduleCanBeRepeated`.
