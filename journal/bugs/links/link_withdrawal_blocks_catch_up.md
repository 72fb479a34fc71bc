# After a removal of links, no core can catch up from a snapshot

**Found by** an independent test of the clients (a model).

**How it showed.** A core that was reset never received the `access` group again.

**Cause.** One stored value exceeded the size of a chunk.

**Fix.** See [the withdrawal that breaks backups](link_withdrawal_breaks_backups.md).

**Tests.** `TestRemovalStoresNothingForItsOrphans`, and `test/reproductions/hang/link_withdrawal_blocks_catch_up.py`.
