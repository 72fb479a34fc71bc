# An `agent enroll` that timed out cannot be run again

**Found by** an independent test of the list of promises (a model).

**Trigger.** ordinary fault. `agent enroll` exits 4 while the core has no majority. The majority returns, and the
user repeats the command.

**Expected.** exit 0; every command can be run again after an interruption.

**Got.** exit 1, `agent name "laptop" is in use`, although no such agent was installed. The message offers
`--replace`.

**Runs.** 3 of 3; 2 controls passed.

**Probable cause.** `EnrollNode` (internal/network/enrollment/enrollment.go:88) generates a new key in each run and
saves nothing first, so `registerNode` cannot recognize the repetition once the first proposal has committed.
`login` saves a `pending-key` for this case. Confirmed by reading.

**Same mistake elsewhere.** `site add-node` uses the same function, and labels its disks only afterwards; inferred.

**Status: open.** No fix has been tried yet. Suggested: save the pending key in the state directory before the call.

**Test.** `test/reproductions/other/interrupted_agent_enroll_cannot_be_repeated.py`, an expected failure.
