# Parallel removals of disks leave the nodes without spares

**Found by** an independent test of the operator's tools (a model).

**How it showed.** `disk remove --config` ran for all disks of a store at once, and `disk add --config` for new ones. The gateway
had no `spare_directories` afterwards, so the loss of both metadata disks destroyed the site's authority.

**Cause.** The last disk's spares stay, so that `disk add` knows which nodes need new ones. Each command decided from a
configuration that it had loaded before the others changed it, so none took its disk for the last.

**Fix.** It decides under the lock with which it deletes the path.

**Tests.** `TestRemovalsFromOneLoadedConfigurationKeepTheLastSpare`, and
`test/reproductions/loss/parallel_disk_removals_drop_all_spares.py`.
