# A scan of one path did not record the mount above it

**Found by.** An independent test of the agent (a model).

**How it showed.** Files that `protect survey:instrument/run1` had found left the index and the next snapshot once
`instrument` was unmounted.

**Cause.** Only listed directories were recorded as mount points, not the ancestors of a scanned path.

**Fix.** `examineDirectory` records them too, which also covers `project add` and link targets.

**Cost.** One `statx` for each ancestor.

**Test.** `TestScanOfAPathRecordsTheMountAboveIt`.
