# `archive` did not record the mode of an emptied directory

**Found by.** An independent test, with the script `archive_omits_mode_of_emptied_directory.py`.

**Symptom.** A directory that was made private after its files were archived and deleted came back as 0755.

**Cause.** The hold recorded a parent directory only above a file with an original.

**Fix.** It also records each directory that the index has as empty, with its ancestors. The last step compares the modes of parents.

**Test.** `TestArchiveKeepsTheModeOfAnEmptiedDirectory`.
