# A cancelled schedule shares a file that was written afterwards

**How it showed.** `job cancel` exited 0 while the agent of a schedule with `--update-project` was paused. The owner then
wrote a file into a shared directory. The agent resumed, and the project's members could read that file.

**Cause.** The core checked the schedule only when the update began. The update's scan followed, and can take minutes. The
agent stops a cancelled run, but only once it learns of the cancellation.

**Fix.** The core reads the schedule again, linearizably, before it publishes the stage. That covers every end of a schedule:
a cancellation, a replacement and each fence. The job is in `durability` and the project in `access`, so a cancellation or
replacement then commits a mark in `access`, which rejects a proposal that is under way. That costs one more commit.

**Tests.** `TestCancelledScheduleSharesNoLaterFile`, `TestEndOfAScheduleFencesItsUpdate`.
