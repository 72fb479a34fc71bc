# A repair that fails at its target is given to the same target every time

**Found by** an independent test of stores and repair (a model).

**Trigger.** ordinary fault. The emptiest site's store cannot open outbound connections (its proxy refuses them) but
still accepts them. Another site is destroyed and declared lost.

**Expected.** the groups are rebuilt at the working spare sites.

**Got.** the last stripe is still degraded after 100 s; 7 or 8 repairs failed at that store. `status` has no
warning. The control's whole run takes 22 s.

**Runs.** 3 of 3; 1 of 1 control passed.

**Probable cause.** internal/state/repair/pass.go:294 (`selectTarget`) takes the least loaded, emptiest site and
records no failures. A target that receives nothing stays the emptiest. Inferred from the code and the store's log.

**Same mistake elsewhere.** `assignDisks` (internal/state/placement/planner.go) prefers the emptiest spare disk,
also one without inodes; its random term rescued one small test. A store that refuses a group (`refuseKeptGroup`) is
chosen again too. Drains use `selectTarget`. Both inferred.

**Status: open.** No fix has been tried yet. Suggested: penalize a store or disk after a failed outcome, and warn
about repeated repair failures.

**Test.** `test/reproductions/hang/failing_repair_target_is_always_chosen.py`, an expected failure.
