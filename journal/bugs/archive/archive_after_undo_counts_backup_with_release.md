# An archive after `unprotect --undo` counts backups that have the release

**Found by** an independent test, in virtual time.

**Cause.** A repeated archive writes nothing, and waits only for backups since the collection's last hold. The undo of
`unprotect --archived` restored the hold without advancing that index. So `archive` exited with code 0 although every backup had the copy as released.

**Fix.** An entry that restores a hold advances the index. **Test.** `TestArchiveAfterAnUndoWaitsForABackupWithTheHold`.
