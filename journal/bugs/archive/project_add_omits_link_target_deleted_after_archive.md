# `project add` omitted an archived target that had just been deleted

**Found by.** An independent test, with the script `project_add_omits_link_target_deleted_after_archive.py`.

**Symptom.** The project had a dangling link, with exit code 0.

**Cause.** The index still had the original, and only an entry without one counted as archived.

**Fix.** The scan indexes the deletion at which a chain stops, and `isTargetArchived` accepts an archived version that the index still has.

**Test.** `TestAdditionFollowsLinksThroughArchivedEntries`.
