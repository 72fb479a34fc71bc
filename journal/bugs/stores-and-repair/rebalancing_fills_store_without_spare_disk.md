# Rebalancing fills a store without a spare disk

**Found by** an independent test (a model).

**How it showed.** Groups of three fragments moved to a new site with three disks.

**Cause.** Moves between sites took the targets of repairs, which need no spare disk.

**Fix.** Both kinds of move use `placement.KeepsSpareDisk`.

**Cost.** Such a site gets only narrower groups.

**Not changed.** Repairs may still use it.

**Tests.** `TestRebalancingSkipsASiteWithoutASpareDisk`, `rebalancing_fills_store_without_spare_disk.py`.
