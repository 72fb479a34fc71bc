# A node that pauses during `disk remove` is never resealed

**Found by** an independent test of [an earlier fix](repeated_removal_skips_resealing.md) (a model).

**How it showed.** The gateway paused just after a store's last working disk had left the configurations. The command exited 4,
the operator stopped the gateway, and the repetition exited 0. After the erasure and one failed metadata disk, the site's keys were lost.

**Cause.** Only a node that still had a spare on that disk was resealed.

**Fix.** The removal of a last working disk ends by sealing every stopped node that has spares.

**Tests.** `TestNodeThatStoppedAfterItsSparesWereRemovedIsResealed`, and the script `pause_during_removal_skips_resealing`.
