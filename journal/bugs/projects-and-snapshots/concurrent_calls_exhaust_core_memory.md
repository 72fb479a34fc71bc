# One user's concurrent calls exhaust a core's memory

**Found by** an independent test of size and load (a model).

**Symptom.** 1,000 concurrent `AddItems` calls of 1 MiB each ended a core that was limited to 6 GB.

**Cause.** The server counted calls, and bounded no bytes. Each handler holds several copies of its request.

**Fix.** Every node budgets users' requests of 16 KiB or more by encoded size. Unary calls of 32 MiB in total run, and
further ones wait. Above 64 MiB of one user or 256 MiB of all, a call fails as unavailable and the client retries.
Streams have the same two limits separately and never wait, because a slow reader would block other calls. Agents have
limits of their own, 128 MiB of one and 256 MiB of all, and never wait, because a user's call may wait for theirs. Other nodes are exempt.

gRPC receives a whole request before that budget sees it, and has no hook at the length prefix. So the connection beneath
it follows the HTTP/2 frames, and charges each message above 256 KiB at its prefix. Beyond 128 MiB of one user or agent it
resets that stream, and the client retries. Waiting instead would deadlock the interleaved messages of one connection.

**Limit.** Only the number of calls bounds the messages that wait in the window of a stream whose handler does not read.
The limits for agents were not measured with thousands of owners.

**Tests.** `TestRequestsInTransitAreChargedAtTheirLengthPrefix`, `TestLargeRequestsOfAUserRunWaitOrAreRefused`, `TestLargeRequestsOfAnAgentAreRefusedBeyondItsBudget`,
`test/reproductions/hang/concurrent_calls_exhaust_core_memory.py`.
