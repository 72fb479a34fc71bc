# Two disks that are removed together keep matching shares of the gateway's sealing key

**Found by** an independent test of the changes to stores (a model).

**Symptom.** Two disks left through `disk remove --config` at once, and were discarded at different times. Together
they yielded the site's authority. The fix of [erased_disks_receive_keys_again](erased_disks_receive_keys_again.md)
introduced this.

**Cause.** The gateway replaced the key, but erased the old shares only in the directories that it still used.

**Fix.** It also erases them in spares that have left its configuration since it started. It creates no file there.

**While the gateway is stopped.** That list was only in memory, so disks that were removed between two starts kept their
shares. A sealed file now lists the directories that have had one. That alone misses a disk that is unmounted before the
next start, so `disk remove --config` also replaces the key of a stopped node, while it holds that node's port. A copy
of the state at other paths ignores the list, or it would erase the original's shares.

Two disks that are taken together without any command still yield the secrets, as any two must.

**Tests.** `TestSparesThatAreRemovedTogetherYieldNothing`, `TestSparesThatAreRemovedBetweenStartsYieldNothing`,
`TestDisksRemovedFromAStoppedGatewayKeepNoShare`, and in `test/reproductions/access`,
`removed_disks_keep_matching_shares.py` and `stopped_gateway_leaves_matching_shares.py`.
