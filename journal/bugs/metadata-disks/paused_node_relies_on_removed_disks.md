# A paused node's keys rely on removed disks

**Found by** an independent test of [an earlier fix](stopped_node_relies_on_removed_disks.md) (a model).

**How it showed.** With the gateway paused, `disk remove --config` said of each disk of the store that it could be erased.
After a shutdown, the erasure and one failed metadata disk, the site's authority and key share were lost.

**Cause.** The command replaces the sealing key of a stopped node, and leaves that to any node whose port is in use.

**Fix.** Before and after the wait for the last working disk, each node beside the configuration that accepts connections
must also answer. Otherwise the command exits 4.

**Tests.** `TestLastDiskCannotBeErasedWhileANodeIsPaused`, and the script `paused_node_relies_on_removed_disks`.
