# The S3 gateway misjudges disks that have missed a record

**Found by** reading the code (a model), and shown by unit tests only.

| How it showed | Cause | Fix |
|---|---|---|
| Each of two disks misses a record, as while it is below its reserve, and one then fails. The gateway saw no loss, and could mix ranges | Both counters had grown by one | A counter grows only on the disks that have all of it. When none of those works, a new counter begins |
| The only disk with the latest records hangs. All earlier keys got 412 for their ranges until they expired, also after it returned | A hung disk was listed as empty, and the loss was saved | While a disk hangs, a low counter counts as a loss only in memory. New keys work meanwhile |

**Cost.** None in normal operation. A key that was issued during such a hang is refused if the disk turns out to be lost.

**Tests.** `TestLossOfEitherDiskCountsOnceEachHasMissedAReport` and `TestHungDiskIsNoPermanentLoss`.
