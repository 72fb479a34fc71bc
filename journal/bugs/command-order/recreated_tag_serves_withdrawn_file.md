# A recreated tag serves a withdrawn file

**Found by** an independent test.

**How it showed.** A contributor withdrew a file from a tag. The owner deleted the tag and created it again, and it served the
file.

**Cause.** A withdrawal names the tag's ID, and does not change the manifest hash.

**Fix.** From version 5 on, the name is refused if an earlier tag of that name had a withdrawal that the new one would lack. The
project's history decides, so that covers tags that were deleted earlier.

**Cost.** A tag reads the history of a project that has had a withdrawal or a deleted tag.

**Tests.** `TestRecreatedTagUndoesNoWithdrawal`, and the script `recreated_tag_serves_withdrawn_file.py`.
