# With unequal disk counts, the planner picks a layout that no spare site can repair

**Found by** an independent test of stores and repair (a model).

**Trigger.** plain use, then one site loss. Seven sites with equal pledges; four have 10 disks, three have 4.
Protect 4 MB, destroy one holder, `site declare-lost`.

**Expected.** a layout that leaves two spare sites (3+2 x 2+1), and repair.

**Got.** 2+2 x 8+1 on exactly the four large sites. The stripe stays at margin 1 with nothing pending, while three
legal sites are up and empty.

**Runs.** 3 of 3; 1 of 1 control passed.

**Probable cause.** internal/state/placement/planner.go:152 waives the spare sites at `minGroupCount` for every
local width, and `compareLayouts` then prefers its lower overhead. Inferred from the code and the observed layout.

**Same mistake elsewhere.** reserve.go:20 (`CheckRepairRoom`) and width.go:24 count the pledges of sites with too
few disks for the layout (inferred). With six sites of 10, 10, 10, 10, 8 and 8 disks, `site leave` makes no progress
(seen once).

**Status: open.** No fix has been tried yet. Suggested: rank layouts by spare sites (up to two) before overhead;
count only sites that can hold the layout.

**Test.** `test/reproductions/hang/uneven_disk_counts_leave_no_repair_target.py`, an expected failure.
