# `project add` through a symbolic link shares an old snapshot's version

**Found by** an independent test of the clients (a model).

**How it showed.** A saved directory was renamed and replaced by a link, and a file in it was edited. `project add` of
the old path exited 0 and pinned the version from before the edit.

**Cause.** A path without index entries counted as deleted, and fell back to the last snapshot that had it.

**Fix.** A path beneath an indexed link has no fallback. It fails alone with exit code 3, and the message names the
link.

**Cost.** A deleted file beneath what is now a link needs `--snapshot`.

**Tests.** `TestSnapshots/through-link`, `test/reproductions/wrong/add_through_link_pins_old_snapshot.py`.
