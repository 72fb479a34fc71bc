# The audit lists a fetch of a removed file once its directory is added

**Found by** a tester (a model), with the script `audit_lists_fetch_of_removed_file_after_parent_is_added.py`.

**Symptom.** A file is removed from a project, and its directory is added again, which leaves the file out. The file's audit lists all later fetches of the project and its tags.

**Cause.** The audit took every overlapping addition in the history for the end of the removal.

**Fix.** For a path that was ever removed, it consults the project's rules at the version that the fetch read (`auditquery/removal.go`).

**Cost.** One load of the rules for each fetched version. The fetch is still listed if the project is deleted, or has a restore or an addition of federation version 1 in
its history, since the rules may then be incomplete.

**Tests.** `TestAdditionOfItsDirectoryDoesNotEndTheRemovalOfAFile`, `TestAdditionBeneathARemovedDirectoryIsAudited`.
