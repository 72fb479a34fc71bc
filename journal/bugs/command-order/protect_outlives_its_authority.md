# A protect outlived its authority

**Found by.** A review of jobs and managers.

**Symptom.** A cancelled job could still narrow a region. A project's job pinned files after a move or an `unpublish`. A manager's
protect committed after the revocation.

**Cause.** Only a snapshot's scan and commit checked the job, and only the start checked the manager. A narrowing is a command of
its own, and lost the job's ID.

**Fix.** The command header names the job or the manager, and a derived command inherits that. The one function that authorizes
an agent for a collection checks it.

**Test.** `TestFencedProjectJobPinsNothing`, `TestRevocationStopsTheRunningProtectOfAManager`, `TestCallsOfAnAgent`.
