# Two disks that are removed together keep matching shares of the gateway's sealing key

**Found by** an independent test of the changes to stores (a model).

**Symptom.** Two disks left through `disk remove --config` at once, and were discarded at different times. Together
they yielded the site's authority. The fix of [erased_disks_receive_keys_again](erased_disks_receive_keys_again.md)
introduced this.

**Cause.** The gateway replaced the key, but erased the old shares only in the directories that it still used.

**Fix.** It also erases them in spares that have left its configuration since it started. It creates no file there.

**Still open.** Disks that are removed while the gateway is stopped keep their shares.
`TestSparesThatAreRemovedBetweenStartsYieldNothing` is an expected failure.

**Tests.** `TestSparesThatAreRemovedTogetherYieldNothing`,
`test/reproductions/access/removed_disks_keep_matching_shares.py`.
