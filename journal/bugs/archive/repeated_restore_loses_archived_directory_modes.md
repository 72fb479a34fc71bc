# A repeated restore loses the modes of archived directories (open)

**Found by.** An independent test, with the script `repeated_restore_loses_archived_directory_modes.py`.

**Symptom.** A `fetch` into the published directory is interrupted and repeated. It exits 0, and its directories keep the default
mode and the mtime of the interruption. The files are right.

**Cause.** The agent indexes the unfinished directories, and an indexed directory takes precedence over its archive record.

**Considered, not built.** Preferring the record while an archived file beneath it has no original would undo an owner's later `chmod 700`, which is
[another bug](archive_omits_mode_of_emptied_directory.md). A fix needs a mark on each directory that a fetch has created and not finished,
which survives a crash and keeps the agent from indexing its attributes.

**Test.** `TestRepeatedRestoreKeepsArchivedDirectoryModes`, an expected failure.
