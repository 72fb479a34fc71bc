# `job list` hides the failures of runs that outlast their interval

**Found by** an independent test, with the script `job_list_hides_failures_of_long_runs.py`.

**Symptom.** Each run fails and the next begins at once, so the list and the console show only `running`. An overdue job had no cause either.

**Cause.** The client described the current run if there was one.

**Fix.** The message also has the last run's failure, and names the agent of an overdue job. The console marks such jobs, and lists them first.

**Tests.** `TestListShowsTheLastFailureDuringTheNextRun`, `TestScheduleOfAStoppedAgentNamesItAndHasNoCurrentResult`.
