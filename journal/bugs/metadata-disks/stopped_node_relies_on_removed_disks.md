# Without `--config`, a stopped node's keys rely on removed disks

**Found by** a review of [the fix for removed stores](removed_store_leaves_keys_without_margin.md) (a model).

**How it showed.** While a gateway was stopped, `disk remove` said of each fragment disk of its machine that it could be erased.
They were, and a metadata disk failed before the gateway's next start. The site's authority was lost.

**Cause.** Only a running node, or a command with its configuration, can replace its sealing key. By the code, a stopped store
has the same effect on running nodes that are shut down before the erasure, since it marks no disk as removed.

**Fix.** The core does not know which nodes have spares on a disk. So without [`--config`](last_disk_of_stopped_store_keeps_share.md),
the removal of a store's last working disk exits 4 unless that store, the site's core and all its gateways answer before and after
the wait for resealing. `--erased` passes too, since nothing is then left to protect. With `--config`, the command now marks every
removed disk of the store, because the earlier ones may have been removed without it while the store was stopped.

**Cost.** The last disk of a dead store needs `--erased`, also if no other node ran on its machine.

**Tests.** `TestLastDiskCannotBeErasedWhileANodeIsStopped`, and in `test/reproductions/loss`, `stopped_node_relies_on_removed_disks.py`
and `stopped_store_leaves_removed_disks_unmarked.py`.
