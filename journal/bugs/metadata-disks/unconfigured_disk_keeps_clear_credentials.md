# A disk that is removed with `--config` keeps a core's clear credentials

**Found by** a review of [the fix for removed stores](removed_store_leaves_keys_without_margin.md) (a model).

**How it showed.** A core with three working disks had its private key in the clear on a fragment disk. It stayed there after
`disk remove --config`, but not without that flag.

**Cause.** A node erased such copies only in spares that were still configured.

**Fix.** It erases them in every directory that it has used, unless that is another path of one that it still uses.

**Tests.** `TestSpareThatLeavesTheConfigurationLosesItsClearSecret`, and
`test/reproductions/access/unconfigured_disk_keeps_clear_credentials.py`.
