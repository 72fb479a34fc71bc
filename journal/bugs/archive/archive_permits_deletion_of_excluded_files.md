# `archive` exited 0 for a directory with excluded files

**Found by.** An independent test, with the script `archive_permits_deletion_of_excluded_files.py`.

**Symptom.** `archive && rm -r` destroyed them.

**Cause.** They were only a warning.

**Fix.** They are a failure, unless `--accept-loss excluded`.

**Test.** `TestArchiveFailsForEachLossThatIsNotAccepted`, `TestWhatArchivePermitsToDeleteSurvivesPrunesAndThePromisedFailure`.
