# An archived file stayed hidden after the directory at its path had ended

**Found by.** An independent test, with the script `archived_file_stays_hidden_after_directory_ends.py`.

**Symptom.** It was in no listing, although that directory was released and deleted.

**Cause.** The resolver counted the records of ancestors, which outlive a release.

**Fix.** Only an archived version beneath the path hides it.

**Test.** `TestArchivedFileReturnsOnceTheDirectoryAtItsPathIsReleased`.
