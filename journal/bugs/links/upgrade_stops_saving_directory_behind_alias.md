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
it. `TestRegions//a_requested_region_follows_a_link_to_another_directory` fails with that attempt.

**Fix.** The neighbouring rules tell the two apart. A request also restricted the directory to which the link led, whereas
a traversal restricted only a path beneath it. So a link's own confirmed rule is not passed on if none of its saved or
present versions leads to a restricted directory, one leads to a directory with a restricted path beneath it, and the
agent has no record of a request. A mark in new rules was rejected: it cannot tell which of cbb6760's were requested.

**Cost.** Each former version of such a link is read once from its fragments. No format changes.

**Upgrade step** (from reading the code). If the link was pointed elsewhere under cbb6760 and its earlier versions have
expired, only its present directory decides. `protect COLLECTION:LINK --region R` states a request again.

**Tests.** `TestRegions//an_earlier_release's_rule_on_a_traversed_link_passes_on_no_region`,
`test/reproductions/hang/upgrade_stops_saving_directory_behind_alias.py`.
