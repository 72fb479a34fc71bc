# A failed protect has cancelled releases and set retentions

**Found by** a search for siblings of [undo_after_protect_loses_project_copy](../copy-lifetime/undo_after_protect_loses_project_copy.md)
(a model).

**How it showed.** After `unprotect`, a `protect --retain-until 2200-01-01` of the collection exited 6 without a
snapshot. The release was cancelled, and another `unprotect` exited 3.

**Cause.** Staging changes each copy at once, so that none is deleted before the commit. An aborted stage has no record
of the earlier values.

**Fix of the retention.** From federation version 3 on, a stage records its retention beside the copy's, and it refuses
an `unprotect` only if that stage commits. It binds the sweeps at once, so a failed protect deletes nothing earlier
than before. A project's protect sets the retention in its verification, after all uploads. A protect in which only
single files fail still retains the others, and so does a project's protect for the batches that it has verified.

**The release stays cancelled, as promised;** another `unprotect` now succeeds. Restoring it would break P32, by
which a new `protect` cancels a release, whether or not it succeeds. A former expected failure demanded `delete_after` after a
protect that exited 6 for lack of room, and `TestFailedProtectCancelsReleasesAndSetsNoRetention` forbids it in that same
case. A failed command would delete a copy that its owner has last asked to keep, which testers have reported as a loss
[three](../copy-lifetime/outage_keeps_protect_from_cancelling_release.md) [separate](../links/absent_link_keeps_protect_from_cancelling_release.md)
[times](../copy-lifetime/missing_root_keeps_protect_from_cancelling_release.md).

**Failed attempt.** The client listed the released copies first, and released them again if the protect failed without a snapshot. The
expected failure then held, but `outage_keeps_protect_from_cancelling_release.py` broke: a protect exited 4, and the only copy of its file was
deleted. The scripts of the other two reports still held.

**Test.** `TestFailedProtectCancelsReleasesAndSetsNoRetention`, `TestStagedRetentionRefusesAReleaseOnlyAfterTheCommit`.
`TestCopyThatAFailedProtectClaimedOutlivesItsRelease` inverts that expected failure.
