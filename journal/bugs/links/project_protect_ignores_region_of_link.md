# `protect PROJECT:` stores the target of a restricted link outside its region

**Found by** an independent test of restores and regions (a model).

**Trigger.** plain use. patients/ is confirmed in north, and `patients/scan` links into an object directory. A new
version is published; `project add study survey:patients --links content`; `protect study:`.

**Expected.** the new object is saved in north.

**Got.** exit 0, with fragments at site05 and site06, outside north.

**Runs.** 2 of 2; 1 of 1 controls (`protect survey:patients`) passed.

**Cause.** Only the scan for a snapshot bound link targets, and a project's protect has no scan.

**Fix.** Before its uploads, it lists the project's links and begins the same pending rules.

**Cost.** In a collection with several regions, one more listing. If the project has links and unsaved files, it also
waits for a running scan.

**Sibling.** [A pinned link that has changed on disk](project_protect_ignores_pinned_link_text.md).

**Tests.** `TestRegions//a_project's_link_targets_follow_the_rules_of_their_links`,
`test/reproductions/placement/project_protect_ignores_region_of_link.py`.
