# A repeated `disk remove` does not reseal a node that was stopped meanwhile

**Found by** an independent test of [an earlier fix](paused_node_relies_on_removed_disks.md) (a model).

**How it showed.** A store had a failed disk in its configuration. With the gateway paused, `disk remove --config` of its last working
disk exited 4. The operator stopped the gateway and repeated it, with exit code 0. After a shutdown, the erasure and one failed metadata
disk, the site's authority was lost.

**Cause.** The refused run had already deleted the disk's spares from the configurations, and only a node with such a spare is resealed.

**Fix.** The command also checks for hung nodes before it changes a configuration. A node that
[hangs after that check](pause_during_removal_skips_resealing.md) needed another fix.

**Tests.** `TestLastDiskCannotBeErasedWhileANodeIsPaused`, and the script `repeated_removal_skips_resealing`.
