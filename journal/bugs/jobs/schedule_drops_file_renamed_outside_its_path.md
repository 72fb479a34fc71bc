# A schedule drops a file that was renamed outside its path

**Found by** a tester (a model), with the script `schedule_drops_file_renamed_outside_its_path.py`. A regression of 9fce1b5f.

**Symptom.** A directory outside the schedule's path is renamed. The run succeeds, the project has its files under neither path, and members' mirrors delete them.
A move out of that path, or to another collection of the project, did the same.

**Cause.** The update withheld the new path, which had no copy, but deferred a deletion only within the schedule's path.

**Fix.** An item that the index lacks stays, with a warning and with its directories, while any collection of the update has its content at a mirrored path
that is neither pinned nor saved (`update_renames.go`).

**Rejected.** Deferring every deletion that the last snapshot lacks would keep sharing deleted files, and would miss a move out of the schedule's path.
Pinning the new path would share a version without a copy, since a copy belongs to a path.

**Cost.** An update with a deletion reads the mirrored entries twice, and holds the hashes of the unsaved ones. It caused two regressions,
with [duplicates](schedule_keeps_sharing_deleted_file_with_unsaved_duplicate.md) and [items without a copy](schedule_keeps_renamed_item_without_copy.md).
A file that was both renamed and edited counts as deleted, and returns with the next `protect`.

**Test.** `TestScheduleKeepsARenamedFileUntilItsNewPathIsSaved`.
