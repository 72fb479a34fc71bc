# A changed pinned link whose text is unknown fails other files

**Found by** a review of [an earlier fix](project_protect_ignores_pinned_link_text.md) (a model).

**How it showed.** A link in a narrowed path was pinned with `--links keep --no-scan`, and changed before it was saved.
`protect PROJECT:` exited 5, and left out the collection's unrestricted files too.

**Cause.** The index has only the hash of a link. The agent lacks the text if it never resolved the link, did so under
an earlier release, or has lost its stat cache. Any file may then be the target, so none is saved outside the region.

**Status: open.** Nothing is lost or misreported, and `project update` ends it. A fix needs link texts in the index,
which was not tried.

**Test.** `test/reproductions/other/unresolved_pinned_link_fails_other_files.py`, an expected failure.
