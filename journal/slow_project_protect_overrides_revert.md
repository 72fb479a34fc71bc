# A slow `protect PROJECT:` supersedes a later one that had nothing to pin

**Found by** an independent test of the core (a model).

**How it showed.** While an edit was uploaded, the previous file was renamed back, and `project update` and a second protect
exited 0. Once the first had ended, `--snapshot 0` returned the reverted edit.

**Cause.** An upload is [ordered by its reservation](slow_project_protect_supersedes_later_one.md) against later pins, but
the second protect found its version pinned and wrote none.

**Fix.** Both run in one agent, which remembers the paths that each running protect has begun to upload. One that began later
renews its pin of such a path, and `Apply` appends a repeated pin of a current version.

**Cost.** A hash in memory for each file that a running project's protect uploads.

**Not covered** (from reading the code). A slow protect that has listed the edit, and reaches it only after the later one has
ended, still pins it as the latest if it needs no original for that, as for a duplicate.

**Tests.** `TestSlowProjectProtectDoesNotSupersedeARevert`, `test/reproductions/wrong/slow_project_protect_overrides_revert.py`.
