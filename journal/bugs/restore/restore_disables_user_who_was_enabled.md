# A restore disables a user who was enabled again

**Found by** the whole-system model.

**Symptom.** One node with an old registry made the restore repeat a `user disable` that had ended.

**Cause.** The merge took the union of all survivors' disabled users.

**Fix.** It skips a user whom a newer registry of the same history does not list. It costs nothing.

**Test.** `TestRestoreDoesNotDisableAUserWhomANewerSurvivorShowsEnabled`.
