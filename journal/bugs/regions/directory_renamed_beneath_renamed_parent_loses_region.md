# A directory that is renamed beneath a renamed parent loses its region

**Found by** a tester (a model), as a gap of [an earlier fix](rotated_directories_lose_region.md).

**How it showed.** With `run/patients` restricted, `mv staging run; mv run/patients done/1` saved its files outside the region. So did a rename into a directory
that had been renamed within the last 3 s.

**Cause.** A watch kept the path of its last scan, so the source was reported as `staging/patients`, or the target under a path that no longer existed.

**Fix.** The watcher keeps its last 1,024 renames of directories, and applies them to a watch when a subdirectory of it has an event. Only the tracking of regions
uses that path; the queue of changes does not need it, since the rename's target is scanned as a whole. A scan delivers the queued events before it names a watch,
or the rename of an earlier directory at that path would apply to the new one.

**Cost.** Adding a watch took 10.6 µs instead of 9.0 µs (three runs each, on a busy machine), and a watch takes about 40 bytes more.

**Limits.** A watch without such an event or a scan during 1,024 renames misses the earlier ones. An atomic exchange of two parents is followed for only one of them.

**Tests.** `testDirectoryRenamedBeneathRenamedParent` failed without the fix, and `TestEventsBeneathARenamedDirectoryHaveItsNewPath` without the delivery of queued
events. `TestRenameLogRetainsTheLastRenames` covers the bound. The tester's script holds.
