# A site's keys rely on the last working disk of a store after its removal

**Found by** a review of [the fix for removed stores](removed_store_leaves_keys_without_margin.md) (a model).

**How it showed.** `disk remove` said that each disk could be erased. The machine was shut down, they were erased, and one
metadata disk failed. The site's authority could no longer be unsealed.

| Script in `test/reproductions/loss` | Cause | Fix and test |
|---|---|---|
| `last_disk_of_stopped_store_keeps_share.py` | `--config` leaves a store's last disk configured. A stopped store did not mark it, and a stopped node kept its key | The command marks it, and replaces the keys of stopped nodes. `TestStoppedGatewayDoesNotDependOnTheLastDiskOfAStore` |
| `failed_disk_skips_wait_for_resealing.py` | The command waited for running nodes only if the store listed no other disk, not even a failed one | It ignores failed disks. `TestStoreWithOnlyFailedDisksIsEmptied` |

**Cost.** Each removal that leaves a store without a working disk takes 12 s, if the store runs or `--config` is given.
