# The index had entries beneath a file

**Found by.** An independent manual test (a model).

**How it showed.** After directory `a` became a file, `protect survey:a/b` left both `a` and `a/c` in the index.

**Cause.** The scan updated the ancestors of its path, but not their other entries.

**Fix.** An ancestor that is no longer a directory is scanned with its subtree.

**Cost.** One `openat` for each ancestor.

**Test.** `TestScanBeneathADirectoryThatBecameAFileLeavesOneTree`.
