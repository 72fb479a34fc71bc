# A schedule of an earlier release resumes after a removal from a group

**Found by** an independent test.

**How it showed.** After the upgrade, `group remove` and `group add`, the schedule shared the files that were written in between.

**Cause.** Its job has no `access` index, so any membership counted as continuous.

**Fix.** The activation of version 5 stores its log index, which stands in for that of such a job.

**Tests.** `TestScheduleOfAnEarlierReleaseStopsUpdatingAfterAGroupRemoval`, and the script
`upgraded_schedule_resumes_after_group_removal.py`.
