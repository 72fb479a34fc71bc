# An undo does not restore a pin that federation version 2 cleared

**Found by** an independent test of the operator's tools (a model).

**How it showed.** `protect PROJECT:`, `unprotect` and `protect COLLECTION:` ran under version 2, and `unprotect --undo`
under version 3. It exited 0, and a later prune deleted the project's version.

**Cause.** That of [undo_after_protect_loses_project_copy](../copy-lifetime/undo_after_protect_loses_project_copy.md), whose fix records
the pin only from version 3 on.

**Evidence.** Version 2 leaves the same durability state, byte for byte, whether or not the copy was pinned. So an undo
either loses that pin, or also pins copies that never had one, which no prune then deletes. A project's items do not
tell either: it need not have been protected, and a pin outlives its item.

**Fix.** It fails closed. For one retention period after the activation of version 4, an undo keeps each earlier copy that a stage
claimed after a release of version 2, until the next `unprotect`. Setting the pin itself was the first plan, but a copy that never had
one could then become the latest version of `--snapshot 0`. While the project still has the item, a
[prune keeps the copy anyway](../../decisions/prune-keeps-pinned-versions.md). The [sibling](../copy-lifetime/copy_deleted_before_tombstones.md) tells how the end of
version 2 is found.

**Tests.** `TestVersion2KeepsNoRecordOfAClearedPin` compares the two states. `TestUndoKeepsACopyWhosePinVersion2MayHaveCleared`,
`TestUndoAfterVersion2KeepsWhatAProjectProtectSaved`.
