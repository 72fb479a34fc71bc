# Each protect reads every earlier version of its paths

**Found by** a tester (a model): with 2,000 files, a protect rose from 0.3 to 2.4 s at 300 versions.

**Cause.** `FindEntry` and `FindCopy` stepped through all keys of a path, several times for each file, and also in `Apply`, which delays all other owners.
The checks before a commit decoded every copy of each path to find the claimed ones. A listing stepped through them too.

**Fix.** After eight keys of a path, the readers seek. A stage of version 5 records that it has claimed only the copies of its entries, so the checks
read just those; a stage that replaces a claimed entry clears that, and gets the full scan.

**Cost.** One flag in an open stage of version 5. Lifetimes in `ls -l`, totals in `du`, and the base for block reuse still read each version of a path, outside `Apply`.

**Tests.** `TestWorkOfASnapshotIsIndependentOfEarlierVersions` (1,730 keys for the 200th snapshot of four files before, and 450 for the 40th),
`TestTreeReaderAgreesWithAReferenceForManyVersions`, `TestClaimedCopiesIncludeThoseOfReplacedEntries`. `bench/history.sh` times the commands.
