# One symbolic link in a restricted directory empties every later snapshot

**Found by** an independent test of restores and regions (a model).

**Trigger.** plain use. n/ is in north and e/ in east. Somebody creates `n/link -> ..`. `protect survey:`.

**Expected.** at most the link fails.

**Got.** "1 file failed", and a committed snapshot with 0 files and 9 missing, although each file is readable and
legally placed. New files in public/ are never saved; the newest snapshot restores nothing. Earlier snapshots are
intact.

**Runs.** 3 of 3; 1 of 1 controls and 2 of 2 runs of cbb6760 passed.

**Cause.** The fix of `region_does_not_bind_later_link_target` reported a target whose rule was refused as a failure
of the scan, which records its whole subtree as missing.

**Fix.** A link gives its own ancestors only a region that the command requests. For any other refused target the link
fails, existing copies stay in the snapshot, and unsaved files beneath the target fail one by one. Failing only the
link was rejected: if the link's region is merely too small, the target would be uploaded outside it.

**Cost.** New files beneath a refused target are not saved until the link or the conflict is removed.

**Tests.** `TestRegions//a_link_to_a_directory_drops_no_saved_file`,
`test/reproductions/loss/link_to_ancestor_empties_snapshot.py`.
