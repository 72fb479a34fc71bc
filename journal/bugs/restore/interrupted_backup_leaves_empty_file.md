# An interrupted backup leaves an empty file

**Found by** an independent test (a model).

**How it showed.** `core backup FILE` was killed at its rename. FILE was empty, and each repetition exited 2.

**Cause.** An empty file reserved the name.

**Fix.** A hard link gives the complete file its name. Without hard links, a check precedes the rename. Taking an empty file for an
abandoned reservation was rejected, because a backup never replaces a file.

**Cost.** Without hard links, a file that another process creates between those two calls is replaced.

**Test.** `TestBackupPathNeverNamesAnEmptyFile`. The script is `interrupted_backup_leaves_empty_file.py`.
