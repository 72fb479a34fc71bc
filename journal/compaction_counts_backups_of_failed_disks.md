# A compaction deletes its sources while only one site holds a backup

**Found by** an independent test of the runbooks (a model).

**Trigger.** rare fault. Three of five cores cannot write backups, so a compaction waits. At each of the other two,
the metadata disk with the new backup is emptied. A third core then takes a backup.

**Expected.** the two cores take new backups, or the sources stay.

**Got.** `compact` exits 0 and the sources are deleted. Only site03 holds a backup, 25 s after the disk failures.

**Runs.** 3 of 3; 2 controls passed.

**Probable cause.** `RequestPosition` (internal/server/core/backup/request.go:34) answers from `newestLogIndex` in
memory, and never checks that the file still exists. Confirmed by reading.

**Same mistake elsewhere.** a backup that is lost after the deletion is not taken again until the daily one is due;
not run.

**Status: open.** No fix has been tried yet. Suggested: keep the path with the index, and reset the index when that
file is absent.

**Test.** `test/reproductions/loss/compaction_counts_backups_of_failed_disks.py`, an expected failure.
