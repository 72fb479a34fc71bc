# `protect PROJECT:PATH` does not check another owner's absolute link to the root

**Found by** an independent test of recent fixes (a model).

**How it showed.** PATH has an absolute link to the collection's root, whose directory has another name than the collection. A
manager's protect exits 0, although a file outside PATH has no copy.

**Cause.** The root is hidden from other users, so such a link looks like one that leaves the collection.

**Open.** The case of equal names is fixed (`foreign_absolute_link_checks_other_file`). Taking every external link for the root would
fail any path that has one for each unsaved file of the collection. See `external_link_fails_foreign_path_protect` for an exact fix.

**Test.** `test/reproductions/loss/foreign_link_to_root_is_not_checked.py`, an expected failure.
