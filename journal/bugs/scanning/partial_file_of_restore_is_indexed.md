# The agent indexes a fetch's own files

**Found by** an independent test (a model).

**How it showed.** The partial file of an interrupted restore was shared with a project from which its file had been removed, and saved
outside that file's region. A published `.fedstore-mirror` failed every reader's mirror.

**Cause.** Rules belong to the final path, and the scan knew only the temporary names of network file systems.

**Fix.** `names.IsAlwaysExcluded` has both kinds, for the scan, the reads of an agent and additions from snapshots.

**Tests.** `TestFileThatWasUnlinkedWhileOpenIsNotIndexed`. Scripts: `partial_file_of_restore_shares_removed_file.py`,
`partial_file_of_restore_leaves_region.py`, `published_mirror_state_fails_other_mirrors.py`.
