# Undoing a restore misjudges what the surviving history has superseded

**Found by** a tester (a model), on the [repetition of removals](undone_restore_returns_removed_files.md). The last case was found by reading, and was not reproduced on processes.

| Symptom after the undoing | Cause | Fix | Test |
|---|---|---|---|
| A redacted file that only the surviving history had added and tagged was withdrawn irreversibly | Only a removal of the equal path, or an addition later than the undone removal, superseded that | A withdrawal is skipped if an overlapping addition or update since the fork precedes a tag or freeze. A record without all its paths overlaps everything | `TestRepeatedRemovalWithdrawsNoLaterAddition` |
| Tags served a file that its owner had withdrawn | A manager's removal, which leaves the tags, superseded the owner's | A withdrawal is superseded only by a withdrawal | `TestRemovalByAManagerSupersedesNoWithdrawal` |
| The `revoke` of a manager who was appointed again was lost | A revocation of that manager from before the backup counted | Only those since the fork count | `TestRevocationByAManagerWhoWasAppointedAgainIsRepeated` |
| A core that started late revoked a user who was created after the undoing | The first core's repetition was rejected and left no record, and a creation had a record only after a restore | Version 5 records each creation, and a later one supersedes | `TestLateCoreRevokesNoUserWhoWasCreatedLater` |
| A removal that kept failing would block the later removals, and `user disable` of their users, forever | The queue retried only its head, and a disabling waited for it | A failed removal moves to the end. A disabling waits for 2 minutes after the first failure | `TestFailingRemovalBlocksNoOtherRepetition` |

The fork is now that of the surviving history, also if several restores are undone. The first four tests failed without the fix. The last calls
functions that the fix added, so it was not run without it. The tester's four scripts hold.

Comparing removals by prefix, as the tester suggested, was not built: it misses a file that is added without a removal, and skips more.

**Cost.** One key for each created user, which changed the digests of version 5. More withdrawals are skipped: one `project update` and a tag in the
surviving history suffice, and the owner must then remove the path again. A removal that has failed until its user is disabled is rejected.

**Open.** A skipped path also stays in the earlier tags and, if only a part of it was added, with its other files; a repetition for each tag and file
was not built (`TestRemovalOfAPathThatTheSurvivingHistoryChangedIsRepeated`). The owner stands in for a demoted manager (`TestRevocationByADemotedManagerIsNotRepeated`).
Both tests are expected failures. By reading, the history names no target of an added symbolic link, so a withdrawal of that target's path is still repeated.
