# A mirror deleted an edit made through a mapping

Found by an independent test, `mirror_deletes_edit_through_mapping.py`. On tmpfs, the refresh deleted one edited file and replaced
another.

**Cause.** Equal size, times and inode counted as proof of the content.

**Fix.** A file is hashed before it is deleted or replaced.

**Cost.** One read of each such file.

**Test.** `TestMirrorKeepsAnEditThatLeavesTheStamp`.
