# A release keeps the date of a clock that was ahead

**Found by** the fault campaign.

**How it showed.** A copy was released while the log's time was ahead. After the correction, its deletion kept that date.

**Cause.** A release stores an absolute time, which nothing lowers.

**Fix.** Each core notes when it first sees a release or a prune that is dated in the future. Once its monotonic clock
has advanced by the retention period, it proposes the deletion of what has exactly that date. No step of a wall clock
can shorten that period. With all clocks 3 hours ahead and a retention period of 30 s, a run deleted the copy between 25 s
and 33 s after its release.

| Other option | Why not |
|---|---|
| Lower the date at the correction, or at a repeated `unprotect` | Clocks that are corrected look the same as clocks that are wrongly set back. In the second case the copy would be due as soon as they are right again |
| Lower it, and restore it if the clocks return | Two wrong settings in a row still delete early |

**Restarts.** The measurement was at first only in memory, so it needed one core that ran for the whole period. Each core now saves the ages every
30 s while such releases exist, and continues them after a start. Its downtime does not count, so the sum is a lower bound, and no replicated count
is needed. The cost is one small state file, `future-releases`.

**Tests.** `TestReleaseIsDueAfterTheClockIsCorrected`, `TestPrunedSnapshotIsDueAfterTheClockIsCorrected`, and
`TestFutureReleaseIsDueAlthoughEveryCoreRestarts`, which was an expected failure. The first replaces an expected failure that
required the rejected lowering at a repeated `unprotect`.
