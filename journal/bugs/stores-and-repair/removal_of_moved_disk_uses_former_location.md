# `disk remove --config` acts on a moved disk's former location

**Found by** a review of the code (a model), and then reproduced.

**How it showed.** Two disks exchanged their paths while their store was stopped. The removal of one exited 0, and left
its path and spares configured. With the configuration of another store, such as the one that a disk has left, the command
emptied and removed the disk where it worked, changed no configuration, and exited 0.

**Cause.** The path came from the store's last report before the removal, and the configuration's store was compared only
after the removal.

**Fix.** The command finds the path by the disks' labels, and refuses the configuration of another store before it starts.

**Leads that were no bugs.** `--erased` for a store that is only paused confirms its deletions on the administrator's word;
the store deleted the fragment 28 s after its return. A disk that hangs during `findGroups` fails only that attempt.

**Tests.** `TestRemovalFindsTheDiskByItsLabelAndStore`,
`test/reproductions/wrong/removal_of_moved_disk_uses_former_location.py`.
