# A killed restore loses the attributes of an archived directory

**Found by** an independent test (a model), with the script `killed_restore_loses_attributes_of_archived_directory.py`. The [earlier fix](repeated_restore_loses_archived_directory_modes.md) was incomplete.

**Symptom.** A restore into the published directory got SIGKILL, and the agent scanned. After about one kill in three, the repetition exited 0, but a directory had mode 0755 for 0555, and the time of the kill.

**Cause.** The marker with the archived attributes was inside the directory. So it was written several system calls after the `mkdir`. It also had to be removed before the final mtime and mode, which left a second gap.

**Fix.** The marker is in the parent directory. It is complete before the `mkdir`, and is removed after the last attribute.

**Rejected.** Creating the directory under a temporary name closes only the first gap.

**Cost.** One `lstat` and one `unlink` more for each archived directory. An owner who deletes an unfinished directory is left with its marker, until a fetch lists that name again.

**Test.** `TestMarkerPrecedesAnArchivedDirectoryAndOutlastsItsAttributes`, `TestRestoreThatWasKilledAfterAMkdirIsCompleted`.
