# A schedule keeps sharing a deleted file that has an unsaved duplicate

**Found by** a tester (a model). A regression of 463cb3f5.

**Symptom.** A file is copied to a mirrored path that no run saves, and is later deleted. Each run succeeds, and members still read the deleted path.
Any unsaved empty file kept all deleted empty files.

**Cause.** `defersDeletion` took any unsaved entry with the same hash for a rename.

**Fix.** The entry must also have the item's mtime, which a rename preserves (`renameKey`).

**Still open.** A duplicate with the same mtime, as from `cp -p`, still counts as a rename. The index does not record when a path appeared, and an update does not
record the paths that it withholds, so telling them apart needs new stored state.
The script is `test/knownissues/access/schedule_keeps_sharing_deleted_file_with_duplicate_of_equal_mtime.py`.

**Cost.** A file that is moved outside the schedule's path and gets a new mtime leaves the project until the next `protect`.

**Test.** `TestScheduleRemovesADeletedFileThatHasAnUnsavedDuplicate`.
