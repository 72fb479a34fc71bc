# `ls --versions` listed a saved empty file as a directory

**Found by.** An independent test of the changes to copies and projects (a model).

**Symptom.** A snapshot had an empty directory, and a project's protect saved an empty file at its path. Only the
directory was listed.

**Cause.** Both have one hash, and so one copy. The listing ignored the metadata in the copy's pins.

**Fix.** It has one row for each type among a copy's file and pins.

**Test.** `TestSnapshots/types`.
