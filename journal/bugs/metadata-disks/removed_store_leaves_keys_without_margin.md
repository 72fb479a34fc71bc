# After a store's disks are removed, one failed metadata disk destroys a site's keys

**Found by** an independent test of disks (a model).

**How it showed.** `disk remove`, without `--config`, said of each disk of a store that it could be erased. The machine
was shut down, the disks were erased, and one metadata disk failed. The core and the gateway never started again.

**Cause.** The removed disks stayed spares, so the files stayed sealed although only two shares would remain.

**Fix.** The core tells a store which of its disks are removed, and the store marks them with a file. No node writes to a
marked spare or counts its share, so the key is replaced, or the files are unsealed. A node that was stopped meanwhile
still reads one share there if it lacks a second. The store cannot edit the configurations, which its unit makes read-only.

**Cost.** The removal of a store's last disk waits 12 s for that. If the store or a node is stopped, only `--config` helps.

**Tests.** `TestDiskIsMarkedWhileItIsRemoved`, `TestSecretsDoNotDependOnDisksThatAreMarkedAsRemoved`, and
`test/reproductions/loss/removed_store_leaves_keys_without_margin.py`.

An independent test of that fix (a model) found two more:

| Script | Cause | Fix and test |
|---|---|---|
| `access/removed_disk_gets_clear_credentials.py`, a regression | A core unsealed its credentials onto the last spare before that was removed too | It erases its own clear credentials in a configured spare that is out of use. `TestSpareThatLeavesUseLosesOnlyItsNodesClearSecret` |
| `loss/removed_disk_with_damaged_label_keeps_share.py` | A store cannot identify, and so does not mark, such a disk | It is no spare. `TestDiskWithADamagedLabelHasNoShare` |
