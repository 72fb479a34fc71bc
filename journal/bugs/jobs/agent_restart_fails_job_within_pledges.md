# An agent's restart fails a job on nearly full pledges

**Found by** a tester (a model).

**How it showed.** A job needed over half of the free pledges, and its agent was killed during the upload. It ended as `failed` with exit code 6.

**Cause.** The reservations of the killed process count until its session expires after 60 s. Only the check of quotas considered that.

**Fix.** If a job's reservation would fit without the uncommitted stripes of its agent's other sessions, the core answers "unavailable", and the job waits.

**Limit.** A `protect` without a job still exits 6 in that minute. Waiting would delay the refusal of simultaneous protects that do not all fit.

**Cost.** Up to two more plans for a refused reservation of a job.

**Test.** `TestJobOutlastsTheReservationsOfItsKilledAgentWithinPledges`, which failed without the fix. The tester's script holds.
