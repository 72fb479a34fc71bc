# A slow `protect PROJECT:` supersedes a later one that had nothing to pin

**Found by** an independent test of the core (a model).

**How it showed.** While an edit was uploaded, the previous file was renamed back, and `project update` and a second protect
exited 0. Once the first had ended, `--snapshot 0` returned the reverted edit.

**Cause.** An upload is [ordered by its reservation](slow_project_protect_supersedes_later_one.md) against later pins, but
the second protect found its version pinned and wrote none.

**Fix.** Both run in one agent, which remembers the paths that each running protect has begun to upload. One that began later
renews its pin of such a path, and `Apply` appends a repeated pin of a current version.

**Same mistake elsewhere.** The first fix missed an edit that needs no original, and that the slow protect reaches only after
the later one has ended. With a duplicate behind 60,000 new files, that repeated. A later protect now also tells the earlier
ones which versions it has found. They fail such a duplicate with exit code 5, as they do a changed original, and pin an existing
copy as superseded.

**Cost.** A hash in memory for each file that a running project's protect uploads, and two for each that a later one lists.

A link or pin whose call stalls during the whole later protect needed [another fix](stalled_pin_overrides_later_protect.md).

**Tests.** `TestSlowProjectProtectDoesNotSupersedeARevert`, `TestOnlyALaterListingMakesAPinSuperseded`, and the scripts
`slow_project_protect_overrides_revert.py` and `slow_project_protect_links_reverted_duplicate.py` in `test/reproductions/wrong`.
