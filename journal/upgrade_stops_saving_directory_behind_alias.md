# After the upgrade, no new file of a directory behind a link is saved

**Found by** an independent test of restores and regions (a model).

**Trigger.** under cbb6760: `current -> v2`, `n/codebook -> ../current/codebook`; n/ is narrowed to north and v2/e
to east. Upgrade, write v2/new, and `protect survey:`.

**Expected.** exit 0, as before the upgrade.

**Got.** exit 6; `current` and v2/new fail: 'symbolic link "current" in region "north" leads to "v2"'.

**Runs.** 2 of 2 on 8d09a22; 1 of 1 controls and 1 of 1 runs of cbb6760 passed.

**Cause.** cbb6760 confirmed a rule on the traversed link `current`. A protect now passes the rule of a link on to its
target, here all of v2/. Without the rule for east, all of v2/ would move into north (from reading the code).

**Failed attempt.** A link passed a region on to a directory only if it had that region from its parent or from the
request. The script then held. But after `protect survey:current --region north`, with `current` then pointed at
another directory, a protect stored that directory outside north. A rule does not record whether the owner requested
it. `TestRegions/a_requested_region_follows_a_link_to_another_directory` fails with that attempt.

**Status: open.** The older bug, a target outside its link's confirmed region, was worse, so its fix stays. Renaming the
link, and the links that pass through it, ends the failure, also after the upgrade.

**Test.** `test/reproductions/hang/upgrade_stops_saving_directory_behind_alias.py`, an expected failure.
