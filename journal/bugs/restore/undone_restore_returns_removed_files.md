# Undoing a restore returns removed files and unpublished collections

**Found by** the author of [the first fix](undone_restore_revives_revoked_access.md) (a model), which left it open.

**Symptom.** After `project remove` or `unpublish` in a restored history and the undoing of that, grantees read the files again.

**Cause.** The cores repeated no removal, because one can release a last copy: the surviving history may keep a pruned version only for
that project, while the undone one had a snapshot or another item of it.

| Option | Result |
|---|---|
| Skip a path that the undone history added again | Not built. It misses a snapshot that only the surviving history has pruned, and would return an unredacted version |
| Skip a removal if a collection has such copies | Used only if the surviving history has version 4. The files return |
| **Keep those copies until `unprotect`, as a restore does, and then remove** | Chosen. One entry for each collection that has any |

**Fix.** `core reset` also saves the removals, the deletions of tags that the restored state had, and the unpublications that no `publish` has followed. A core repeats those of names with the same ID
or owner. A withdrawal from tags cannot be undone, so it skips three cases: a removal and addition that only repeated what the restore had lost; a
removal during the suspension by a user whose credentials the surviving history has revoked since; and one from a project with tags by a manager
who has no role there.

**Cost.** Pruned versions that a project of those collections pinned at the time stay after their last pin, until `unprotect`. A path that was removed and
added again must be added again. A copy whose snapshot was pruned seconds before the repetition has no mark yet, and goes at the date that the prune gave.

**Open.** Transfers are not repeated: the surviving name may have files that its owner never gave away. Neither is the deletion of a tag
that the undone history created, since the surviving one may be another, nor are expulsions, which need approvals that are bound to the state. Nothing was built for these; `TestUndoneRestoreKeepsItsTransfers` is an expected failure.

**Tests.** `TestUndoneRestoreKeepsItsRemovals` was the expected failure. `TestUndoneRestoreKeepsItsUnpublications`, `TestUndoneRestoreKeepsItsDeletionsOfEarlierTags`, `TestRepeatedRemovalReleasesNoLastCopy`
and `TestUndoneRepetitionOfALostRemovalSparesLaterTags` each failed in a build without their rule. `TestRemovalByARevivedProfileIsNotRepeated` has both outcomes.

**Two regressions that a tester (a model) then found.** A removal that only repeated a lost one withdrew later files from the surviving tags, and the commands of a
manager whom the surviving history had revoked were repeated as the owner. A path is now skipped if that history has removed it since the backup, or has added
within it since, so its files can return. The owner stands in for no revoked or disabled user; for one who was only demoted, or left a group, she still does.
`TestUndoingRepeatsNeitherALostRemovalNorTheCommandOfARevokedManager` was not run without this change.
