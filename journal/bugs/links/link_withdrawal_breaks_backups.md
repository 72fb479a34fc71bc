# One removal of links makes every later backup unreadable

**Found by** an independent test of the clients (a model).

**How it showed.** After `project remove` of a git-annex directory with 20,000 links and 24 tags, `core backup` exited 0, and
`core restore` refused its file.

**Cause.** `Apply` stored the targets that left with the links, once for each tag, in one value. A snapshot cannot carry a
value over 64 MiB. No release had that code.

**Fix.** A removal stores only the paths that it names. Readers derive the targets from the link history, with indexes that
make a removal cost only what it affects. Splitting the value was dismissed, since `Apply` would still work for each link in
each tag. The first read of each version or tag after such a removal replays the links of the project.

**Tests.** `TestRemovalStoresNothingForItsOrphans`, `TestOrphansEqualTheReference`, and
`test/reproductions/loss/link_withdrawal_breaks_backups.py`.
