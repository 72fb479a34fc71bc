# A snapshot or directory with lost copies looks intact

**Found by** an independent test.

**How it showed.** `snapshot list` and the console showed an ordinary snapshot, and a directory of lost files looked like one that was never protected.

**Cause.** Neither counted lost copies.

**Fix.** Totals and the list of snapshots count them, and the page of jobs marks their snapshots. A snapshot's count omits copies of federation version 1.

**Cost.** While more than two sites are impaired, a list of snapshots scans the collection.

**Tests.** `TestSnapshotCountsItsLostFiles`, `TestEveryQueryAgreesOnTheStateOfACopy`.
