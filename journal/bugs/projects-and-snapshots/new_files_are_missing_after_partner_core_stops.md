# A snapshot lacks new files after a partner's core stops

**Found by** a tester (a model), on 359f116d.

**Symptom.** One of seven cores is killed, and a job then saves a new file and a renamed one. The job fails, and its snapshot records the new file as missing.

**Cause.** The renamed file delays its batch until the silent site is marked as down. The new file already has a group at that site, so it becomes pending. `proposePage` reports only reused files as pending, so nothing uploads it again.

**Fix.** Before a commit, the core looks for pending entries that have a copy in a stripe reserved after the stage began (`addUnclaimedUploads`). It then aborts the stage,
as for a degraded claim, and the agent saves them in the next one. An older copy does not count, or a file that cannot be read again would prevent every snapshot.

**Cost.** A commit with pending entries reads the tree once more.

**Test.** `TestJobSavesANewFileBesideARenamedOneAfterACoreStops`.
