# An agent that was enrolled after the activation cannot go back to cbb6760

**Found by** an independent test of scans, fetches and stores (a model).

**Trigger.** plain use. `agent enroll` and a first run with this release under version 3, then the agent runs
cbb6760.

**Expected.** it keeps working.

**Got.** `project add` exits 4: "site site01 runs a release for federation version 2, but version 3 is active".

**Runs.** 2 of 2; 1 control (enrolled by cbb6760) passed.

**Cause.** afcfdfd adapts the cached directory only in `Trust.Update`, when a newer one arrives.
cli/setup/installation.go:193 saves the enrolment's directory with version 3, and nothing rewrites it.

**Same mistake elsewhere.** identity/history.go:49 also calls `SaveDirectory` directly, after a restore (not run).

**Fix.** The enrolment and the abandonment of a history adapt the cached directory too.

**Tests.** The Go test and the script were deleted, because they concern a release that is now refused.
