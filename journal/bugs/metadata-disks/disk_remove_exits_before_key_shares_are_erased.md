# `disk remove` exits before the key shares are erased

**Found by** an independent test, with the script `disk_remove_exits_before_key_shares_are_erased.py`.

**Symptom.** Two disks, each unmounted after its own removal, yielded the site's authority.

**Cause.** Running nodes replace their keys every 5 s, and the command waited for that only after a store's last disk.

**Fix.** The command marks the disk, waits until the nodes have erased their shares, and [exits 4](disk_remove_erases_last_shares_of_stopped_gateway.md) if one remains after 12 s. It refuses a disk that
still has whole credentials. Erasing at once was rejected: a node that is replacing its key could write a share afterwards.
On another machine it cannot see the disk, and only waits for 12 s.

**Cost.** A removal takes up to 5 s longer, and 12 s if a node is stopped or the disk is on another machine.

**Test.** `TestRemovedDiskKeepsNoShare`, `TestRemovedDiskWithAWholeKeyMustBeErased`.
