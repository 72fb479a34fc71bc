# Repetitions of a killed restore lose the attributes of directories

**Found by** a tester (a model). 359f116d has it too.

**Symptom.** Two simultaneous fetches exit 0, and about 30 of 73 archived directories keep the mode and mtime of their unfinished state. So did a fetch that
followed another at once, and the ancestors of a fetched subdirectory.

**Cause.** The first fetch that finishes a directory removes its marker. The index shows the unfinished state until the next scan, and the other fetch set that.
The ancestors of a listed path were never marked as archived, so they got no marker.

**Fix.** A fetch reads the marker when it first opens the directory. Its listing has the archived mtime of each indexed directory with another. A published directory without a
marker keeps that mtime if it has it, and if its ctime shows that it was set after the listed one. The marker is removed after the attributes are set, so a fetch finds one of the two.
Ancestors are described like other directories.

**Rejected.** Keeping any mtime that is older than the listed one needs no field, but a root that was restored from an older backup would keep its outdated mtimes.

**Cost.** One lookup of an archive record for each directory in the fetch of a collection with an archive, and one `lstat` for each such directory with another mtime. Neither was timed.

**Limit.** A third fetch that opens a finished directory while the second is writing in it finds neither.

**Tests.** `TestFetchesAfterAnInterruptedRestoreKeepTheAttributesOfArchivedDirectories` failed without the archived mtime, and without the ancestors' fields.
`TestConcurrentRepetitionsOfARestoreKeepTheArchivedAttributes`, `TestDirectoryWithItsArchivedMtimeFollowsALaterChangeOfItsSource`. The tester's script failed before, and held in 6 of 6 runs.
