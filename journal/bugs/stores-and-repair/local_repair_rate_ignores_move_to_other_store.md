# `--local-repair-rate` ignores a move to another store

**Found by** an independent test (a model): `local_repair_rate_ignores_move_to_other_store`. `disk remove` wrote 36 MiB in 1.1 s at a limit of 1 MiB/s.

**Cause.** Only moves inside a store were charged. A copy to another store of the site was scheduled with the drains.

**Fix.** The scan of the sites that limit local repair schedules and charges those copies. Blocking the scan of the drains instead would have delayed other sites.
The rebuild of a group with two failed disks stays unlimited, because its stripe has lost margin.

**Test.** `TestLimitOfLocalRepairCoversMovesToAnotherStore`.
