# A site's keys rely on removed read-only disks

**Found by** an independent test of [the fix for removed stores](removed_store_leaves_keys_without_margin.md) (a model).

**How it showed.** A store's disks became read-only, and were removed and erased while the machine was shut down. After one
metadata disk failed, the gateway never started again.

**Cause.** Such a disk takes no mark of its removal. With too few writable disks for a new sealing key, a node counted its share,
so the files stayed sealed.

**Fix.** A share that takes no write does not count, like that of any other failed disk.

**Cost.** A gateway with two writable disks keeps whole copies on them also if further disks are read-only, and `status` warns.

**Tests.** `TestDisksThatBecomeReadOnlyInTurnYieldNothing`, and `test/reproductions/loss/removed_read_only_disks_keep_shares.py`.
