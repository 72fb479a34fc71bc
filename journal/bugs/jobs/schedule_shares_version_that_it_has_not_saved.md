# A schedule shares a version that it has not saved

**Found by** an independent test, with the script `schedule_shares_version_that_it_has_not_saved.py`.

**Symptom.** A file is replaced during a run's upload. The run succeeds, and the project pins the new version, which has no copy. After the next change
of the original, members cannot fetch it. Files outside the schedule's path, and those of the user's other collections, were pinned without a copy in every run.

**Cause.** The update after the run scanned again, and pinned the index.

**Fix.** The core takes the paths from the index, and their versions from the collection's last snapshot (`update_schedule.go`). A deletion within the schedule's
path waits until a snapshot has it, so a rename during a run does not take a file from the project. An item that the owner has pinned during the run stays.

**Rejected.** Skipping each version without a copy would never update a file that changes during every run. Pinning the whole snapshot would share a file that
the owner has deleted or excluded meanwhile, and undo a `project update` of the same time.

**Cost.** A change outside the schedule's path reaches the project only after a `protect` of it; the run warns of it. Each changed path takes two more lookups.
The whole-system model now protects the user's other collections before such a schedule.

**Tests.** `TestSchedulePinsTheVersionsOfItsRun`, `TestScheduleDoesNotUndoAnUpdateDuringItsRun`, `TestSchedulePinsOnlySavedVersionsOutsideItsPath`.
