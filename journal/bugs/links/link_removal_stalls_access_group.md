# Removing one link stalls every grant and fetch

**Found by** an independent test of the clients (a model).

**How it showed.** With 100,000 links and 40 tags, an unrelated grant took 68 s on a busy machine.

**Cause.** `Apply` searched all links of each tag.

**Fix.** See [the withdrawal that breaks backups](link_withdrawal_breaks_backups.md).

**Tests.** `TestRemovalStoresNothingForItsOrphans`, and `test/reproductions/hang/link_removal_stalls_access_group.py`.
