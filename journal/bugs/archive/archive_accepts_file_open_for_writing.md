# `archive` permitted the deletion of a half-written file

**Found by.** An independent test, with the script `archive_accepts_file_open_for_writing.py`.

**Symptom.** A writer paused with its file open. `archive` exited 0, and the first half became the only copy.

**Cause.** A refused lease only made the next scan hash the file again.

**Fix.** The last scan tries a lease on every file, also on those that the stat cache trusts, and a refusal is a failure unless `--accept-loss open-files`.
No lease tells on a network file system, or for a file of another user.

**Cost.** One open and two stats more for each file in that scan.

**Test.** `TestArchiveFailsForEachLossThatIsNotAccepted`, `TestWhatArchivePermitsToDeleteSurvivesPrunesAndThePromisedFailure`.
