# A file that was renamed while it grew left the mirror

**Found by.** An independent test, with the script `rotated_log_vanishes_from_mirror.py`.

**Symptom.** No refresh had it until its writer paused.

**Cause.** The queue released the old path, while each write postponed the new one.

**Fix.** Writes do not postpone the target of a rename. If the round finds it unstable, deletions stay open until it is indexed or a whole scan ends.

**Test.** `TestRenameTargetIsReleasedWithItsOldPathAlthoughItGrows`.
