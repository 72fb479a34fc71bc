# A compaction deletes its sources while only one site holds a backup

**Found by** an independent test of the runbooks (a model).

**Trigger.** rare fault. Three of five cores cannot write backups, so a compaction waits. At each of the other two,
the metadata disk with the new backup is emptied. A third core then takes a backup.

**Expected.** the two cores take new backups, or the sources stay.

**Got.** `compact` exits 0 and the sources are deleted. Only site03 holds a backup, 25 s after the disk failures.

**Cause.** A core reported the position of its newest backup from memory.

**Fix.** It now opens the file before it answers, and otherwise takes another backup. A leaving site's backup does not
count. Under version 3, a switch needs targets with the margin of their sources, and a source stays while its target
has no margin. Writing a backup no longer replaces a file that appears meanwhile.

**Cost.** The check does not read the content of the file.

**Tests.** `TestBackupOnAFailedDiskIsRequestedAgain`, `TestSourcesStayWhileTheirTargetLacksMargin`,
`TestBackupKeepsAFileThatAppearsWhileItIsWritten`,
`test/reproductions/loss/compaction_counts_backups_of_failed_disks.py`.
