# A site with a nearly full pledge cannot rebuild its own group

**Found by** an independent test of stores and repair (a model).

**Trigger.** rare fault. A region has four sites. One has less free pledge than a group's size. Two of its disks
fail, and both are replaced with `disk replace`.

**Expected.** the group is rebuilt in place, which takes no further pledged bytes.

**Got.** `disk replace` exits 4 without progress. The stripe stays at margin 1, with no pending repair and no
warning.

**Runs.** 2 of 2; 1 of 1 control passed.

**Cause.** The planner applied the conditions for a new site, free pledge and the state `up`, to the present site. It
also offered the present store for a readable group, which `ReserveRepair` refuses, and that offer prevented
evictions.

**Fix.** For the present site the planner applies the conditions of `ReserveRepair`.

**Cost.** None.

**Test.** `TestRebuildInPlaceNeedsNoFreePledge`, and `test/reproductions/hang/full_pledge_blocks_rebuild_in_place.py`.
