# An update of many named paths fails for an unrelated directory

**Found by** an independent test of the clients (a model).

**How it showed.** A project had 8,000 long paths that were added by name. An unreadable `lost+found` elsewhere in the
collection made every `project update` exit 1.

**Cause.** Past 2 MiB of paths, the core asked the agent to scan the whole collection, and any failure fails a scan.

**Fix.** For an addition or an update, the core sends the paths in consecutive requests of 2 MiB.

**Cost.** The core holds up to 64 MiB of paths for each collection of the command, about a million. Beyond that bound it
still scans the whole collection, and an unreadable directory must be excluded.

**Tests.** `TestLongScanIsSplitIntoRequests` and `test/reproductions/other/long_update_scans_unrelated_paths.py`.

**Regression test.** `testLongUpdateScansOnlyItsPaths` in `test/regressions`.
