# A mirror deleted its new files after a rename of case

Found by an independent test, `mirror_deletes_new_files_after_case_rename.py`. On exFAT, the refresh wrote `data/N`, deleted it as
`Data/N`, and exited 0.

**Cause.** The removal resolved a record's path without checking its stored spelling.

**Fix.** It compares each component with the directory's names.

**Cost.** One read of each directory that loses a file, and of its ancestors.

**Test.** `testMirroredRenameOfCase` in `test/output`.
