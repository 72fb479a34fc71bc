# Callers that wait for agreement slow a lagging core

**Found by** a CPU profile of a core on a slow machine, during 2,016 simultaneous protects on 14 machines (a model).

**How it showed.** `GetStripe` spent 26% of the core's CPU time in `WaitFullAgreement`, and the core fell further behind.

**Cause.** Each comparison with any site woke every waiter, and each then rebuilt the lists of voters and peers under one mutex.
Each new waiter also made every idle comparison loop scan all waiters.

**Fix.** Waiters with the same condition, group and sites form a queue that is sorted by index. A comparison checks them from the lowest index,
and stops at the first that must wait, since no higher index can be confirmed before it. Every waiter still passes its own unchanged check.

Each check of a caller's revocation also decoded the whole site registry, twice for each batch of index changes. It now does so only if the stored bytes differ
from the last ones. With 4,000 revocations a check allocated 490 kB and took 2.6 to 6.0 ms; it now allocates under 40 bytes and takes 12 to 19 µs
(`BenchmarkVerifyNotRevoked`, at a load average of 180).

**Tests.** `TestComparisonCostDoesNotGrowWithTheWaiterCount`: with 1,000 waiters, 100 comparisons run 100 checks, where they ran one for each waiter.
`TestRevocationCheckUsesTheRegistryOfItsReader`. The run on 14 machines was not repeated for this change alone.

**Cost.** One more decoded registry in each core's memory.
