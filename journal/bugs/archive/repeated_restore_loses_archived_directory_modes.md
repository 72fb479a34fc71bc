# A repeated restore loses the modes of archived directories

**Found by** an independent test, with the script `repeated_restore_loses_archived_directory_modes.py`.

**Symptom.** A `fetch` into the published directory is interrupted and repeated. It exits 0, and its directories stay writable, with
the mtime of the interruption. The files are right.

**Cause.** The agent indexes the unfinished directories, and an indexed directory takes precedence over its archive record.

**Fix.** A directory that only an archive has gets a temporary file with its attributes when a fetch creates it. The fetch that finishes the directory
uses those, if its listing shows the unfinished state, and removes the file. A mode that the owner has changed meanwhile stays.

**Rejected.** Preferring the record while an archived file beneath it has no original would undo an owner's later `chmod 700`, which is
[another bug](archive_omits_mode_of_emptied_directory.md). Setting the attributes at the interruption would not cover a killed fetch.

**Cost.** One small file for each archived directory while it is restored, and one `lstat` for each directory that a fetch finds in place.

**Limits.** The file is not synced, so a power loss can drop it. A repetition within the agent's delay was [fixed later](../fetch/simultaneous_repetitions_of_killed_restore_lose_directory_attributes.md).

**Test.** `TestRepeatedRestoreKeepsArchivedDirectoryModes`, which replaces an expected failure that only imitated the interruption.
