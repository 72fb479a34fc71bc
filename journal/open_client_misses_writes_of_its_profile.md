# An open Go client misses another process's write with the same profile

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. The profile reaches all sites directly, and its own site's core is partitioned. With a
`Client` open, `fedstore project remove` exits 0. The client calls `Stat`.

**Expected.** not found, as a newly opened client answers, or unavailable.

**Got.** the removed entry, without an error.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** client/positions.go:91 (`getConsistency`) never rereads the positions directory. Inferred; the
control agrees.

**Same mistake elsewhere.** every lookup through client/client.go:145 (not run).

**Status: open.** No fix has been tried yet. Suggested: possible. Call `mergeFiles` in `getConsistency`; concurrent
lookups can share one directory read that began after their start.

**Test.** `test/reproductions/wrong/open_client_misses_writes_of_its_profile.py`, an expected failure.
