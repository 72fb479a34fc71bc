# A group that cannot be adopted after a move of its disks is never rebuilt

**Found by** an independent test of the operator's tools (a model).

**Trigger.** A region has four sites. A store dies with one of its disks. The others move to a new store, and the old
store is declared lost. One moved fragment has a bad sector.

**Got.** The stripe stayed at margin 1, although the new store had six working disks. 2 of 2 runs; the control without
the bad sector held.

**Cause.** The planner excluded, without a limit, a store with all but one of the group's disks, because it expected an
adoption. The store declines that if too few fragments are intact. Besides, the validator refused a disk that the
placement at the old store named, so the new store would have needed a whole group's worth of further disks.

**Fix.** Such a store is a target of last resort for an unreadable group. It tries an adoption before each repair. A moved
disk may take the fragment that it had before, which is replaced by a rename after its hash is verified. The
deletion for the old or the aborted placement keeps the file, because the manifest references the disk.

**Cost.** It needs federation version 3. If the site is the only target and the scheduler precedes the adoption, a
group that lacks one fragment is rebuilt over the links instead of from local parity.

**Test.** `TestUnadoptedGroupIsRebuiltAtTheStoreWithItsDisks` and
`test/reproductions/hang/moved_damaged_group_is_never_rebuilt.py`, also with `--one-empty-disk`.
