# A fenced schedule stops without a notification

**Found by** an independent test, with the script `fenced_schedule_stops_without_notification.py`.

**Symptom.** After an expired role, a move or a transfer, a schedule saves nothing more. `job_failure_command` does not run, and the schedule's metrics disappear.

**Cause.** The agent announced only results that the log had accepted, and the metrics skipped every job that had ended.

**Fix.** The agent compares each listing of its jobs with the last, and announces a job that is newly fenced. It also announces an active job that a linearizable listing
lacks, as after a transfer. The metrics count a fenced schedule as failing until a later schedule covers its path, or `job cancel` or `--every off` ends it.
Its creator may cancel it without a role. The alert ends 30 days after the first missed run, since no one may be left who can cancel it.

**Cost.** One rule of version 5: a cancellation changes a fenced schedule. An agent whose credentials are revoked lists nothing, so only the metrics report that fence.

**Test.** `TestFencedScheduleIsReportedUntilItIsReplacedOrCancelled`.
