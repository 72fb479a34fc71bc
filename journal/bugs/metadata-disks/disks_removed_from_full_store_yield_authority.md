# Disks removed from a full store yield the authority

**Found by** an independent test, with the script `disks_removed_from_full_store_yield_authority.py`.

**Symptom.** Two removals exited 0, and both disks kept a share of the current key.

**Cause.** Full disks took no share of a new key, so the old key stayed, and only the shares of replaced keys were erased.

**Fix.** A node that cannot replace its key erases its shares on the disks that are out of use. `disk remove`
[checks the disk](disk_remove_exits_before_key_shares_are_erased.md) too.

**Test.** `TestRemovedSpareLosesItsShareIfTheKeyCannotBeReplaced`.
