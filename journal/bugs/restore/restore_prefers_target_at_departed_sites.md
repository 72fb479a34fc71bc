# A restore drops a readable stripe for a target at sites that were declared lost

**Found by** a review of the fixes of restores (a model), and reproduced on real processes.

**How it showed.** The sites of a compaction's target were declared lost, but their stores still answered. The restore
moved a file to that target, where it was unreadable, although its old stripe could be decoded.

**Cause.** The [earlier fix](restore_prefers_target_at_lost_sites.md) omitted only the sites that the backup lacked.

**Fix.** The comparison counts the sites that the restored directory has and that are not lost.

The first script held in some runs without the fix, because repair had moved the source's group back in time.

**Tests.** `TestTargetAtLaterSitesReplacesNoReadableSource`, and
`test/reproductions/loss/restore_prefers_target_at_departed_sites.py`.
