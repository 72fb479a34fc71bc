# A deleted tag cannot return after an unrelated removal

**Found by** an independent test.

**How it showed.** A file that the tag never had was added and removed, and the name of the deleted tag was refused.

**Cause.** Each removal writes a withdrawal, whether or not a tag has its paths.

**Fix.** Such a withdrawal counts only if a later addition or update overlaps its paths. Otherwise the new tag lacks them too,
and the manifest hash decides. `access` has no items, so an update of a parent directory still counts as an addition
(`TestDeletedTagReturnsAfterAnUpdateAboveARemovedFile`, an expected failure). Permitting that would serve a withdrawn file whenever the update had added it again.

**Tests.** `TestDeletedTagReturnsAfterTheRemovalOfALaterFile`, and the script
`tag_is_refused_for_withdrawal_that_never_happened.py`.
