# `protect PROJECT:` stores a pinned link's target outside its region if the link has changed since

**Found by** an independent test of restores and regions (a model).

**Trigger.** plain use. As project_protect_ignores_region_of_link, but `patients/scan` is pointed at a third object
between `project add --links content` and `protect study:`.

**Expected.** the pinned object is saved in north, or not at all.

**Got.** exit 5, and the pinned object has committed fragments at site05 and site06, outside north.

**Runs.** 2 of 2 on 8d09a22; 1 of 1 controls passed.

**Cause.** The protect resolved the link in the file system. The index has only the hash of the pinned text.

**Fix.** The agent keeps the text of each link that it resolves for `project add` or `project update`, by hash, in its
stat cache. The protect follows the pinned texts, so the pinned target gets its rule and only the changed link fails.

**Earlier attempts.** The first fix refused every unsaved file that could be the target, which failed unrelated files.
It remains for [a text that the agent lacks](unresolved_pinned_link_fails_other_files.md). Its first version still
saved an unchanged link whose chain had changed. After a second change, that link counted as saved, and its pinned
target was stored outside the region.

**Cost.** The stat cache keeps each distinct pinned text.

**Tests.** `TestRegions//a_changed_pinned_link_fails_alone`,
`TestRegions//the_target_of_a_changed_pinned_link_stays_in_its_region`,
`test/reproductions/placement/project_protect_ignores_pinned_link_text.py`.
