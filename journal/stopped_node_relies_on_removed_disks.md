# Without `--config`, a stopped node's keys rely on removed disks

**Found by** a review of [the fix for removed stores](removed_store_leaves_keys_without_margin.md) (a model).

**How it showed.** While a gateway was stopped, `disk remove` said of each fragment disk of its machine that it could be erased.
They were, and a metadata disk failed before the gateway's next start. The site's authority was lost.

**Cause.** Only a running node, or a command with its configuration, can replace its sealing key. By the code, a stopped store
has the same effect on running nodes that are shut down before the erasure, since it marks no disk as removed.

**Status: open.** `--config` [avoids it](last_disk_of_stopped_store_keeps_share.md). The core does not know which nodes have
spares on a disk, so a refusal would have to cover every site with a stopped node, and every dead store. That was not tried.

**Test.** `test/reproductions/loss/stopped_node_relies_on_removed_disks.py`, an expected failure.
