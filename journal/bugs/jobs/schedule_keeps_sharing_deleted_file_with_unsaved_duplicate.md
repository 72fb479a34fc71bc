# A schedule keeps sharing a deleted file that has an unsaved duplicate

**Found by** a tester (a model). A regression of 463cb3f5.

**Symptom.** A file is copied to a mirrored path that no run saves, and is later deleted. Each run succeeds, and members still read the deleted path.
Any unsaved empty file kept all deleted empty files.

**Cause.** `defersDeletion` took any unsaved entry with the same hash for a rename.

**Fix.** The entry must also have the item's mtime, which a rename preserves (`renameKey`).

A duplicate with the same mtime needed [stored state](../../decisions/renames-in-scheduled-updates.md).

**Cost.** A file that is moved outside the schedule's path and gets a new mtime leaves the project until the next `protect`.

**Test.** `TestScheduleRemovesADeletedFileThatHasAnUnsavedDuplicate`.
