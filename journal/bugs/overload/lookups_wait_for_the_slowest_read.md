# Lookups in an index beyond the memory wait for the slowest read

**Found by** a benchmark of 280 million entries, which a model ran.

**How it showed.** 940 of 20,000 lookups/s succeeded after a load, and skewed keys had a p99 of 3.9 s. With 100 million entries in 2.5 GB of memory, medians reached 10 s.

**Cause.** A connection's replies were in order, so one slow read filled it, and further lookups became gRPC calls, which cost more. Nothing bounded the reads of all clients, or dropped
those whose callers had left.

**Fix.** Replies have numbers and overtake each other, and a core queues the lookups beyond 512. [The decision](../../decisions/index-beyond-memory.md#replies-that-overtake-each-other) has the measurements.

**Cost.** An optional field in each direction, and 12% more CPU time for skewed keys on a disk.

**Still open.** The p99 is 10 ms for uniform keys and 6 to 8 ms for skewed ones, against a target of 5.

**Tests.** `TestNumberedLookupWaitsForNoOther`, `TestReplyMayOvertakeEarlierOnes`, `TestOverloadedDiskServesLookupsThatCanStillSucceed`.
