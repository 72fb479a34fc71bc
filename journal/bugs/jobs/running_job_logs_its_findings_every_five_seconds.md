# A running job logs its findings every 5 s

**Found by** a review of the design (a model).

**Symptom.** Each progress report put up to 48 KiB of unchanged failures and warnings in the log: up to 20 MB/s for 2,000 jobs. The reply, and
each listing of an agent, carried those of the last run too.

**Cause.** Progress and results share one message. Only `job wait` shows more than the first failure, and only for a run that has ended.

**Fix.** The core logs only the first failure of a progress report, so earlier agents gain too. It sends agents only the first of the last run.

**Cost and limits.** No format changes. The agent still sends its findings to its core, and `Apply` still rewrites the record with those of the last run.

**Test.** `TestLogHasTheFindingsOfARunOnlyAtItsEnd`.
