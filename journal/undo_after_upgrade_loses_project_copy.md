# An undo does not restore a pin that federation version 2 cleared

**Found by** an independent test of the operator's tools (a model).

**How it showed.** `protect PROJECT:`, `unprotect` and `protect COLLECTION:` ran under version 2, and `unprotect --undo`
under version 3. It exited 0, and a later prune deleted the project's version.

**Cause.** That of [undo_after_protect_loses_project_copy](undo_after_protect_loses_project_copy.md), whose fix records
the pin only from version 3 on.

**Still open.** Version 2 leaves the same durability state, byte for byte, whether or not the copy was pinned. So an undo
either loses that pin, or also pins copies that never had one, which no prune then deletes. A project's items do not
tell either: it need not have been protected, and a pin outlives its item. The upgrade steps ask owners to repeat
`protect PROJECT:`. The case ends one retention period after the activation.

**Tests.** `TestVersion2KeepsNoRecordOfAClearedPin` compares the two states.
`test/reproductions/loss/undo_after_upgrade_loses_project_copy.py` is an expected failure.
