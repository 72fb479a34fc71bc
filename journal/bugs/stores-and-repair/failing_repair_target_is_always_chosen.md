# A repair that fails at its target is given to the same target every time

**Found by** an independent test of stores and repair (a model).

**Trigger.** ordinary fault. The emptiest site's store cannot open outbound connections (its proxy refuses them) but
still accepts them. Another site is destroyed and declared lost.

**Expected.** the groups are rebuilt at the working spare sites.

**Got.** the last stripe is still degraded after 100 s; 7 or 8 repairs failed at that store. `status` has no
warning. The control's whole run takes 22 s.

**Runs.** 3 of 3; 1 of 1 control passed.

**Cause.** The scheduler kept no record of failures, and a target that receives nothing stays the emptiest.

**Fix.** The leader remembers the targets that it proposed for each group. A group that is unchanged and has no
pending target has failed at all of them, so no new log command is needed. Stores and disks are chosen in ascending
order of those failures. After three, `status` warns (`repair_failing`).

That alone was not enough: in the simulation the failing store was often the only legal one with room. A target that
has failed three times now starts evictions, as a missing one does.

**Cost.** Each group may fail once at a broken store, and once more after a change of leader. The record is limited to
16,384 groups.

**Test.** `TestFailedRepairGoesToAnotherTarget`, `TestFailedLocalRepairGoesToAnotherDisk`,
`TestEveryAcceptedStripeIsRepaired`, and `test/reproductions/hang/failing_repair_target_is_always_chosen.py`.
