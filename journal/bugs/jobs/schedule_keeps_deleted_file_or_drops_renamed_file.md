# A schedule keeps sharing a deleted file, or drops a renamed one

**Found by** a tester (a model).

**How it showed.** A schedule with `--update-project` saves one directory of a collection that the project mirrors.

- A file outside that directory is deleted, and a directory takes its name. A new member reads the deleted file.
- Of two files with equal content and mtime, one is renamed and the other deleted. Both stay.
- A duplicate that a run has seen is protected, and the original is then renamed. The project drops it.

**Cause, by reading.** `selectVersion` keeps the old item if the unsaved entry is a directory. `hasGainedPath` lets one new path defer any number of items,
and compares with a count that a protect or a `project update` has made outdated.

**Fix.**

- An item whose path has an unsaved entry of the other kind counts as missing from the index, so it stays only if it was renamed.
- Missing items with one content and mtime compete for the new paths (`update_rename_evidence.go`). If those do not suffice, only the items whose base name
  a withheld path has stay. The index has no inodes, so nothing else tells which of two equal files was deleted.
- Beside each count, an update stores a hash for each pair of the item and a duplicate. A recorded duplicate that has been saved or pinned since no longer counts.
  A count alone cannot do that: `protect copy; mv a new` and `mv a new; protect new` give the same counts.

**Cost.** An update with a missing item whose content is withheld reads the entries and the items once more. The record is up to 17 times as large, within its
former limit. Neither was timed.

**Limits.** Of two equal files, one deleted and one renamed to another base name, both leave the project until the next `protect`. The pairs cover
16 duplicates of one content, and only the room that the counts leave.

**Regression.** A tester (a model) found that a renamed file was dropped if its twin had gone to a saved path. Saved and pinned entries with that content and mtime
now count as possible targets too. So beside a third equal file, a deleted twin of a renamed file still stays until the new path is saved.
The same tester found that only 16 of those entries counted, so that 20 twins at saved paths still dropped the file. They now have a counter of their own;
`TestScheduleKeepsARenamedFileBesideManyTwinsAtSavedPaths` failed without it.

**Tests.** Twelve new cases of `TestScheduleTellsARenameFromTheDeletionOfADuplicatedFile`, of which six failed without the fix, and
`TestScheduleRemovesADirectoryThatAFileHasReplaced`. The tester's script holds.
