# A restore drops a readable stripe for a target at sites that it marks as lost

**Found by** an independent test of the fixes of restores (a model).

**How it showed.** Four sites joined after the backup and held most groups of a compaction. After the restore the file was
lost, although its old stripe could be decoded.

**Cause.** The comparison of the two stripes counted the holders at those sites. It came with the recovery of such targets.

**Fix.** It counts only the sites of the restored federation. Such a target still replaces a source that cannot be decoded.

**Tests.** `TestTargetAtLaterSitesReplacesNoReadableSource`, and
`test/reproductions/loss/restore_prefers_target_at_lost_sites.py`.
