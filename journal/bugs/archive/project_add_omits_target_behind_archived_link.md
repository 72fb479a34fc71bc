# `project add` omitted a target behind an archived link to a directory

**Found by.** An independent test, with the script `project_add_omits_target_behind_archived_link.py`.

**Symptom.** The project had a dangling link, with exit code 0.

**Cause.** `isTargetArchived` looked for the origin's presumed end, which the chain never visits.

**Fix.** It accepts an archived entry of the chain at or above that path.

**Test.** `TestAdditionFollowsLinksThroughArchivedEntries`.
