# `job_failure_command` does not run during an outage

**Found by** an independent test, with the script `job_failure_command_is_not_run_for_outage.py`.

**Symptom.** A schedule of 10 s saves nothing for 100 s in a partition, and the command never runs.

**Cause.** The command followed the log entry with the run's result. Without a majority no run began or ended, and without a core the agent did not learn that one was due.

**Fix.** The agent starts due jobs from its last listing if the next one fails. It announces a run that cannot begin within its interval or 10 minutes, once in each interval,
and a failed run before the log has its result.

**Limit.** An agent that starts during an outage of every core knows no schedule.

**Test.** `TestFailureCommandRunsDuringAnOutage`.
