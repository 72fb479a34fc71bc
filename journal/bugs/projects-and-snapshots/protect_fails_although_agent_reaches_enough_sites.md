# `protect` fails although its agent reaches six of nine stores

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. The agent's proxy refuses the stores of three of nine sites (four in the first run).
The cores reach all.

**Expected.** a narrower layout; four sites suffice.

**Got.** exit code 4 after about 85 s with `--timeout 40s`: "failed 10 times". `status` says that writes are ready.
No data is harmed, and the promises permit refused writes during partitions.

**Runs.** 3 of 3; 1 of 1 controls passed.

**Cause.** A site that the writer avoided never narrowed the layout, so a group had no reachable substitute.

**Fix.** After seven failed uploads of a group, the job aborts the stripe and reserves it again with the failing sites
excluded. The planner narrows the layout to omit them, and ignores the list if fewer than four sites would remain.

**Cost.** The first stripe waits over 10 s, and the stripes of that job take more space. A compaction or a narrowing
still fails in this situation.

**Test.** `TestUnreachableStoreWithoutSubstituteNarrowsTheLayout`,
`TestExcludedSitesNarrowTheLayoutUnlessTooFewRemain`, and
`test/reproductions/hang/protect_fails_although_agent_reaches_enough_sites.py`.
