# A short outage fails a detached job permanently

**Found by** a tester (a model), on 359f116d.

**Symptom.** Two of five sites stop during a job's upload, and return within 45 s. The job has failed with exit code 6 by then, although jobs are promised to outlast outages.

**Cause.** `ReserveStripes` and `ReassignGroups` return `errcode.Placement` also for sites that are only down, and `runJob` takes that code as final.

**Fix.** After a refusal, the core plans again as if every site and store within its grace period were up (`writer/outage.go`). If that succeeds, the answer is
unavailable. A group that cannot move, although a stripe of a narrower layout would fit, ends the attempt instead, and the next one reserves that stripe.

**Rejected.** Repeating every refusal in the agent would leave a job with an unknown region or full pledges running for ever. Counting a store beyond its
grace period would hide that the federation is full.

**Cost.** A foreground `protect` in such an outage exits 4 after its timeout, instead of 6 at once. A compaction still exits 6, because a smaller plan may fit.

**Tests.** `TestProtectIsUnavailableWhileTooFewStoresAreUp`, `TestProtectIsRefusedOnceStoresHaveExceededTheirGracePeriod`, `TestJobWaitsForNodesWithoutRepeatingItsUpload`.
