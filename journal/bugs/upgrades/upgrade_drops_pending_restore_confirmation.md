# The upgrade drops a pending confirmation of restored files

**Found by** an independent test, with the script `upgrade_drops_pending_restore_confirmation.py`.

**Symptom.** After the upgrade, a plain `grant` shared a project that 6960906 had marked in a restore, with a file whose removal was lost.

**Cause.** The suspension replaced the mark's check, but only a later release's restore starts a suspension.

**Fix.** `grant`, `transfer` and `guest create` check the mark again, and `--confirm-restored-files` is back. A suspension would need a history
that such a federation lacks.

**Test.** `TestMarkOfAnEarlierRestoreLastsUntilAGrant`.
