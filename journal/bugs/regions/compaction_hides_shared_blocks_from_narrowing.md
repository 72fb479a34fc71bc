# A compaction hides shared blocks from a narrowing

**Found by** reading, after [a related fix](narrowing_leaves_reused_blocks_outside_region.md).

**How it showed.** A file that shared blocks with another version was saved again in a narrower region. An ordinary compaction then moved
the other version. The narrowing succeeded, and left the shared blocks in the wider region.

**Cause.** The file's trace named the replaced stripe, and ended with it.

**Fix.** From version 5, each trace with spans has an origin trace, which is ordered by stripe. A switch looks its addresses up in the
targets, and traces what they have. A blob of one record with several blocks now gets spans too.

**Not copied.** The traces of a hash without a blob, since those of a growing file's deleted versions would never end. Nor is a trace
copied into a region that is unrelated to its blob's: the blocks then belong to the other version, and the trace would block the narrowing.

**Cost.** One more key for each stripe of a replaced or deleted blob of several blocks, and one range scan for each source of a switch. Not timed.

**Not changed.** A trace from before version 5 has no addresses, and is not copied.

**Test.** `TestNarrowingMovesSharedRecordsThatCompactionsHaveMoved`.
