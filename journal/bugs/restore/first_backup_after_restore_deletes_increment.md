# The first backup after a restore deletes the increments of the earlier history

**Found by** an independent test, in virtual time.

**Cause.** Each backup removed every other increment. After a restore from an older source, the new history's first backup does not have
their changes. So each site deleted the only backup with the latest archives and compactions, from which the restore could have been repeated.

**Fix.** A process removes only its own earlier increment, and those whose base is gone.
**Test.** `TestBackupOfACompactionHasOnlyTheChangesAndRestoresThem`.
