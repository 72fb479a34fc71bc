# `protect PROJECT:` stores a pinned link's target outside its region if the link has changed since

**Found by** an independent test of restores and regions (a model).

**Trigger.** plain use. As project_protect_ignores_region_of_link, but `patients/scan` is pointed at a third object
between `project add --links content` and `protect study:`.

**Expected.** the pinned object is saved in north, or not at all.

**Got.** exit 5, and the pinned object has committed fragments at site05 and site06, outside north.

**Runs.** 2 of 2 on 8d09a22; 1 of 1 controls passed.

**Cause.** The protect resolved the link in the file system. The index has only the hash of the pinned text.

**Fix.** Before its uploads, the protect compares each unsaved pinned link with that hash. If a restricted link, or a
link of its chain, has changed or is gone, any file may be its target. The link and every unsaved file whose region is
not inside the link's then fail.

**Failed attempt.** The first version still saved an unchanged link whose chain had changed. After a second change,
that link counted as saved, and its pinned target was stored outside the region.

**Cost.** Such a protect exited with code 5 before too, but saved the other files. Unrestricted files of that
collection now wait for `project update`, or for a protect of the collection.

**Not fixed** (from reading the code). A protect of a path that has the target but not the link binds nothing. A pinned
link that was saved before its path was narrowed is not checked.

**Tests.** `TestRegions/the_target_of_a_changed_pinned_link_stays_in_its_region`,
`test/reproductions/placement/project_protect_ignores_pinned_link_text.py`.
