# A readable copy shows as lost once its corrupt disk fails

**Found by** a tester (a model), as a remainder of [the bit for a lost fragment](row_damage_beside_a_lost_fragment_shows_as_lost.md). It is open.

**How it showed.** One site was lost. Two others each had an unreadable fragment on a working disk, and bad sectors in different rows of another.
When the disks of the unreadable fragments failed, `ls` and `status` reported a lost copy, which read back exactly. A further `fsck` did not clear it.

**Cause.** `getDamagedRows` adds `LostFragmentBit` to the failed disks, although both can stand for one fragment. `markDamaged` only unites masks,
so no later report clears the bit.

**No fix was attempted.** The mask does not name the lost fragment, so the core cannot tell the failure of its disk from that of another, after which
the group is unreadable. A fix needs the fragment's index in the report and the manifest, or a rule in `Apply` that clears the bit without accepting
a stale report. The error shows too little margin, and ends with the repair.

**Test.** `test/knownissues/wrong/readable_copy_is_lost_once_its_corrupt_disk_fails.py`, which is expected to fail.
