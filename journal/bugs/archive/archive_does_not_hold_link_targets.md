# `archive` did not hold the targets of its links

**Found by.** An independent test, with the script `archive_does_not_hold_link_targets.py`.

**Symptom.** After the archive of a directory of git-annex links, a prune deleted the only copy of their content.

**Cause.** The steps after the protect walked only the paths beneath PATH.

**Fix.** The scans of the archive report the targets, and each step runs on them first, in batches (`ArchiveRequest.link_targets`).

**Cost.** The targets are hashed and read back too. With a core of an earlier release, such an archive exits 4.

**Test.** `TestArchiveHoldsTheTargetsOfItsLinks`, `TestArchiveByAgeHoldsNoTargetOfANewLink`, `TestWhatArchivePermitsToDeleteSurvivesPrunesAndThePromisedFailure`.
