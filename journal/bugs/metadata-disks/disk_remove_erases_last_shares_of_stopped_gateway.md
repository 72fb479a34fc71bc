# `disk remove` erases the last shares of a stopped gateway

**Found by** an independent test, with the script `disk_remove_erases_last_shares_of_stopped_gateway.py`.

**Symptom.** With a stopped gateway and one failed metadata disk, removals without `--config` exited 0, and the site's authority was lost.

**Cause.** An [earlier fix](disk_remove_exits_before_key_shares_are_erased.md) erased every share that remained after 12 s, although its node had not replaced its key.

**Fix.** The command erases no remaining share, and exits 4 while one exists. Counting the other shares was rejected: without `--config` the metadata disks are unknown.

**Cost.** A removal needs the nodes to run, or `--config` for those that are stopped.

**Test.** `TestRemovedDiskKeepsNoShare`.
