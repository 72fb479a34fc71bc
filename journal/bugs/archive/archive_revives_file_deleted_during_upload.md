# `archive` revived a file that was deleted during its upload

**Found by.** An independent test, with the script `archive_revives_file_deleted_during_upload.py`.

**Symptom.** The file returned to every reader.

**Cause.** The hold took each entry of the snapshot.

**Fix.** A scan precedes the hold, which takes only the versions that the index still has.

**Cost.** A third scan of the path.

**Test.** `TestArchiveDoesNotHoldAFileThatIsDeletedDuringItsUpload`.
