# `archive` syncs two directories for each file that it names

**Found by** timing an archive of two million hard links.

**Got.** 2,000 warnings a second, so about 17 minutes for all. SIGTERM did not end the command within a minute, while it
printed the messages that it had received.

**Cause.** Each progress message went to `recordPositions` as a list with one nil position, which synced the profile as for a write.

**Same mistake elsewhere.** `protect --dry-run`, `unprotect`, `snapshot prune`, `compact` and `project tag`, through the same function.

**Fix.** It ignores nil positions. That run then printed about 80,000 a second.

**Test.** `TestProgressWithoutAPositionSyncsNothing`, which fails without the fix.
