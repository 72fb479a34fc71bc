# A schedule keeps sharing a deleted file, or drops a renamed one

**Found by** a tester (a model).

**How it showed.** A schedule with `--update-project` saves one directory of a collection that the project mirrors.

- A file outside that directory is deleted, and a directory takes its name. A new member reads the deleted file.
- Of two files with equal content and mtime, one is renamed and the other deleted. Both stay.
- A duplicate that a run has seen is protected, and the original is then renamed. The project drops it.

**Cause, by reading.** `selectVersion` keeps the old item if the unsaved entry is a directory. `hasGainedPath` lets one new path defer any number of items,
and compares with a count that a protect or a `project update` has made outdated.

**Open.** No fix was tried.

**Test.** `test/knownissues/access/schedule_keeps_deleted_file_or_drops_renamed_file.py` is expected to fail.
