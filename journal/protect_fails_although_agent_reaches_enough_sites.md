# `protect` fails although its agent reaches six of nine stores

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. The agent's proxy refuses the stores of three of nine sites (four in the first run).
The cores reach all.

**Expected.** a narrower layout; four sites suffice.

**Got.** exit code 4 after about 85 s with `--timeout 40s`: "failed 10 times". `status` says that writes are ready.
No data is harmed, and the brief permits refused writes during partitions.

**Runs.** 3 of 3; 1 of 1 controls passed.

**Probable cause.** internal/state/placement/planner.go:140-152: `AvoidSites` never costs a group, so the layout
needs seven sites. Inferred.

**Same mistake elsewhere.** compaction uses the same planner (not run).

**Status: open.** No fix has been tried yet. Suggested: possible. After repeated connection failures, exclude those
sites instead of avoiding them. Compaction already widens narrow layouts, so a layout is no longer permanent.

**Test.** `test/reproductions/hang/protect_fails_although_agent_reaches_enough_sites.py`, an expected failure.
