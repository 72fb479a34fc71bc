# A changed pinned link whose text is unknown fails other files

**Found by** a review of [an earlier fix](project_protect_ignores_pinned_link_text.md) (a model).

**How it showed.** A link in a narrowed path was pinned with `--links keep --no-scan`, and changed before it was saved.
`protect PROJECT:` exited 5, and left out the collection's unrestricted files too.

**Cause.** The index has only the hash of a link. The agent lacks the text if it never resolved the link, did so under
an earlier release, or has lost its stat cache. Any file may then be the target, so none is saved outside the region.

**Fix.** A scan now stores the text of each link that it indexes, so the way in which it is pinned no longer matters.

**Cost.** The stat cache keeps one text for each distinct link that it has seen, until it is deleted.

Since federation version 4 [the index has the target](../../decisions/links-in-saving.md), so the loss of the cache no longer matters.

**Limit: a text that was lost before version 4.** It
exists nowhere but as a hash, so any file may be the target. Saving one in the collection's region can break B30, and
refusing it breaks P157. Saving all of them in the link's region was dismissed by reading: that never widens again, and
two such links in unrelated regions leave no legal placement. Nothing is lost or misreported, and `project update` ends it.

**Failed attempt.** A build guessed the text, by hashing the relative path from each link to each item and its ancestors. The script
held with `../first`, and stayed broken with `./../first` and with a link out of the collection. It was dropped, since it takes time
for each pair of a link and an item, and the refusal has to stay for every text that it misses.

**Tests.** `TestRegions//a_changed_link_that_was_pinned_unchecked_fails_alone` and
`test/reproductions/other/unresolved_pinned_link_fails_other_files.py`. `TestRegions//the_target_of_a_changed_pinned_link_stays_in_its_region`
deletes the cache, and `TestLinkTextLostBeforeTheUpgradeLetsNoTargetLeaveItsRegion` has the refusal.
