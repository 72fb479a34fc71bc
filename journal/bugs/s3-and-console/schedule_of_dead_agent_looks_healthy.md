# A schedule whose agent is dead looks healthy

**Found by** an independent test of the console (a model).

**How it showed.** Jobs and `job list` said "scheduled" until the run was overdue, and the home page never showed a failure. On a phone, the last success had no label.

**Cause.** The state of a job comes from the log alone.

**Fix.** Both lists ask the gateways for the agents of active jobs. The home page starts with the failing jobs.

**Cost.** One probe for each agent, and one listing of jobs on the home page, each for at most 2 s.

**Test.** `TestJobsShowASecondRunAndAnOfflineAgent`, `TestConsoleByKeyboardOnAPhone`.
