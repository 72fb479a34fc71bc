# A core keeps its metadata on disks that were removed

**Found by** an independent test of the fix of [erased_disks_receive_keys_again](erased_disks_receive_keys_again.md) (a
model), which caused it.

**How it showed.** Both metadata disks had failed, and the two fragment disks with the mirror were removed with
`--config`. The restarted core found no replica.

**Cause.** The removal took the spares out of the configuration, but the running mirror kept its members there.

**Fix.** At its next check, every 2 s, the mirror builds a replacement for each such member, and then drops that member.
`disk remove` does not wait for this. A core that stops before then still has the replica on the removed disks, and finds
it once their paths are back in its `spare_directories`.

**Tests.** `TestMembersLeaveSparesThatAreTakenOutOfUse`, and
`test/reproductions/loss/removed_disks_hold_the_metadata_mirror.py`.
