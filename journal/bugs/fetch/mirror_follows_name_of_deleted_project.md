# `fetch --mirror` deletes its files for another user's project with the same name

**Found by** an independent test of `project delete`.

**Trigger.** A project without tags is deleted. Any user creates one with its name, and grants it to the mirror's user,
whose scheduled refresh then runs.

**Expected.** A refusal. Nothing is deleted if the source is gone.

**Got.** Exit code 0, with every file deleted or replaced by that user's.

**Cause.** The mirror's state named its source, and `project delete` releases a name.

**Fix.** The state also has the project's ID, which each run, dry run and recheck compares.

**Test.** `TestMirrorRefusesALaterProjectWithItsName`.
