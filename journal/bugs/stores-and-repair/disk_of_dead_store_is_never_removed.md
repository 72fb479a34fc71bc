# The emptied disk of a dead store is never removed

**Found by** an independent test of the operator's tools (a model).

**How it showed.** `disk remove --erased` timed out with "holds 0 B of fragments".

**Cause.** The removal waits for the disk's queued deletions, which a store that is down never confirms. The command
attested the erasure only afterwards.

**Fix.** `--erased` also confirms the deletions of an evacuated disk whose store is offline. Without it, the message
names the store and the three ways on. `disk add` of a disk that is being removed exited 0; it now names
`disk remove --cancel`.

**Tests.** `TestErasureEmptiesAnEvacuatedDiskOnlyWhileItsStoreIsOffline`, and
`test/reproductions/hang/disk_of_dead_store_is_never_removed.py`.
