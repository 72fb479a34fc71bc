# With unequal disk counts, the planner picks a layout that no spare site can repair

**Found by** an independent test of stores and repair (a model).

**Trigger.** plain use, then one site loss. Seven sites with equal pledges; four have 10 disks, three have 4.
Protect 4 MB, destroy one holder, `site declare-lost`.

**Expected.** a layout that leaves two spare sites (3+2 x 2+1), and repair.

**Got.** 2+2 x 8+1 on exactly the four large sites. The stripe stays at margin 1 with nothing pending, while three
legal sites are up and empty.

**Runs.** 3 of 3; 1 of 1 control passed.

**Cause.** The planner waived the spare sites for 2+2 at every local width, and then compared only the overhead.

**Fix.** Layouts are ranked by their spare sites first, counting only sites with enough working disks for a group. The
room of those sites is checked as in nested_region_leaves_no_repair_room.md.

**Cost.** A region in which fewer than six sites have many disks uses the local code of its smaller sites. Stripes
that were already written keep their layout; `status` now says why they have no target.

**Test.** `TestUnequalDiskCountsLeaveTargets`, and
`test/reproductions/hang/uneven_disk_counts_leave_no_repair_target.py`.
