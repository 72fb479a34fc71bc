# A target beyond a link from a snapshot never leaves

**Found by** an independent test of the fixes of links (a model).

**How it showed.** The project had `latest` from a snapshot, with an older text. A link through it pinned the target of the
present text, which stayed after both links were removed.

**Cause.** The addition followed the file system, but the recorded chain ended at the project's text. It came with the
recording of chains.

**Fix.** An addition pins nothing beyond such a link, and says so. A new target that enters no chain also leaves in the same
stage.

**Tests.** `TestSnapshots/relinked-fixed`, and `test/reproductions/access/target_behind_snapshot_link_never_leaves.py`.
