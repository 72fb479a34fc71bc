# `project add` pinned a stale target of an archived link

**Found by.** An independent test, with the script `project_add_pins_stale_target_of_archived_link.py`.

**Symptom.** A member read the version before a finished redaction.

**Cause.** The addition's scan followed only the links of the file system.

**Fix.** It follows archived links too, through `linktree.currentTree`.

**Test.** `TestAdditionFollowsLinksThroughArchivedEntries`.
