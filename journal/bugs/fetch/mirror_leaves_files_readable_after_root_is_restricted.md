# A mirror stays readable after its source's root is restricted

**Found by** an independent test (a model), with the script `mirror_leaves_files_readable_after_root_is_restricted.py`.

**Symptom.** After `chmod 700` of the root, a refresh exited 0 and left the mirror at 0755 and its top-level files at 0644.
A file that was written meanwhile kept 0600 after the root had returned to 0755.

**Cause.** An output directory that is not empty keeps its mode, and its entries lose the access that the root does not give. The mirror
recorded and compared only the indexed mode of a file, so it saw no change.

**Fix.** It records the mode without that access. Restricting the directory instead was rejected: no fetch widens it again.

**Cost.** Each affected top-level file is hashed once, as after any change of mode. Files that the mirror does not own keep their modes.

**Test.** `TestMirrorFollowsTheAccessThatTheRootGives`.
