# One user's concurrent calls exhaust a core's memory

**Found by** an independent test of size and load (a model).

**Symptom.** 1,000 concurrent `AddItems` calls of 1 MiB each ended a core that was limited to 6 GB.

**Cause.** The server counted calls, and bounded no bytes. Each handler holds several copies of its request.

**Fix.** Every node budgets users' requests of 16 KiB or more by encoded size. Unary calls of 32 MiB in total run, and
further ones wait. Above 64 MiB of one user or 256 MiB of all, a call fails as unavailable and the client retries.
Streams have the same two limits separately and never wait, because a slow reader would block other calls. Agents and
nodes are exempt, because a user's call may wait for theirs.

**Limit.** gRPC receives a whole request before the budget sees it, so requests in transit are bounded only by the
number of calls and the request size.

**Tests.** `TestLargeRequestsOfAUserRunWaitOrAreRefused`,
`test/reproductions/hang/concurrent_calls_exhaust_core_memory.py`.
