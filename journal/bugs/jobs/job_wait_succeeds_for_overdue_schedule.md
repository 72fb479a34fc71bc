# `job wait` succeeds for a schedule whose agent is stopped

**Found by** an independent test, with the script `job_wait_succeeds_for_overdue_schedule.py`.

**Symptom.** The wait exits 0 with an old run's result, although another run is due.

**Cause.** It took the last run whenever none was in progress. The first fix awaited the next run only in the state `overdue`, which begins two minutes after that is due.
The script held, and the wrong answer stayed for those two minutes.

**Fix.** The wait takes the next run as soon as it is due.

**Tests.** `TestScheduleOfAStoppedAgentNamesItAndHasNoCurrentResult`, `TestWaitForAnOverdueScheduleAwaitsItsNextRun`.
