# A `protect PROJECT:` that timed out superseded a later one

**Found by** an independent test of the core (a model).

**How it showed.** The link to the leader stalled during `protect PROJECT:`, which exited 4. The file was edited, and
`project update` and another protect exited 0. Once the link recovered, `cat --snapshot 0` returned the older version.

**Cause.** A pin made its copy the latest of the path as of its log entry, however long that had been delayed.

**Fix.** Each command that can pin carries its proposer's applied index, which its pins record. If another
version of the path was pinned as current in between, `Apply` keeps the late copy, but orders it before that one.
Rejecting the command after another protect's mark was dismissed by reading: two concurrent protects would restart
each other. A later protect that [pins nothing](timed_out_project_protect_overrides_revert.md) needed another fix.

**Cost.** One scan of the path's copies for each pin, and a confirmed read before each batch of a project's links.

**Test.** `TestLatePinDoesNotSupersedeALaterProtect`, and
`test/reproductions/wrong/timed_out_project_protect_becomes_latest.py`.

**Regression test.** `testLatePinKeepsLaterVersion` in `test/regressions`.
