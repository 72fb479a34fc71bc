# A file that is renamed during a scan is absent from a complete snapshot

**Found by** an independent test of the clients (a model).

**How it showed.** While `protect` hashed a large file, a finished one moved from `incoming/` to `done/`. The command exited 0, and its
snapshot had the file under neither name.

**Cause.** The listing runs far ahead of the hashing. The scan took the absence of a listed file for a deletion, and had already listed
its new directory.

**Fix.** `protect`, `project add` and `project update` scan again if a listed path has vanished, up to three times in all.

**Not chosen.** Recording such a path as missing would fail every protect of a directory with temporary files.

**Cost.** Such a directory is scanned up to three times, and its growing files are hashed each time.

**Not covered.** The scan is still not atomic (P23). It cannot notice a file that moves from an unlisted directory to a listed one,
and it scans the targets of links once.

**Tests.** `TestPathThatMovesDuringAScanIsFound`, `test/reproductions/loss/file_renamed_during_scan_is_omitted.py`.
