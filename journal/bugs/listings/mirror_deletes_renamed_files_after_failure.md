# A mirror deleted renamed files whose new paths had failed

Found by an independent test, `mirror_deletes_renamed_files_after_failure.py`. On exFAT, the new names conflicted and the old ones
were deleted.

**Cause.** No conflict prevented the deletions.

**Fix.** Every failure prevents them, except the reader's edit of a file that was mirrored before and is no target of a rename.

**Cost.** A file of the reader at a new path delays all deletions until it is moved.

**Test.** `TestMirrorKeepsTheFormerPathIfTheNewOneConflicts`.
