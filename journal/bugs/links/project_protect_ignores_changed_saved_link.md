# `protect PROJECT:` stores a link's target outside its region if a saved link of its chain has changed

**Found by** an independent test of the last fixes (a model).

**Trigger.** plain use. patients/ is in north, and `current -> v2` is saved. A project pins the new `patients/scan
-> ../current/scan` with `--links content`. `current` is pointed at v3, and the owner runs `protect study:`.

**Expected.** v2/scan is saved in north, or not at all.

**Got.** exit code 0, and fragments at site05 and site06, outside north.

**Runs.** 2 of 2; 1 control passed. cbb6760 fails too.

**Cause.** `listChangedLinks` had the pinned hashes of unsaved links only, so the saved `current` never counted as
changed.

**Fix.** Every pinned link is compared, and an unsaved one is refused if any pinned link of its chain has changed.

**Cost.** Such a protect exits with code 5, and unrestricted files without a copy wait for `project update`.

**Tests.** `TestRegions//the_target_behind_a_changed_saved_link_stays_in_its_region`,
`test/reproductions/placement/project_protect_ignores_changed_saved_link.py`.
