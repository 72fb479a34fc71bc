# An open Go client misses another process's write with the same profile

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. The profile reaches all sites directly, and its own site's core is partitioned. With a
`Client` open, `fedstore project remove` exits 0. The client calls `Stat`.

**Expected.** not found, as a newly opened client answers, or unavailable.

**Got.** the removed entry, without an error.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Cause.** The client read the profile's positions only when it was opened and when it wrote.

**Fix.** Each lookup reads them. `PruneSnapshots`, which recorded no position, now records one.

**Cost.** One read of a small directory per lookup.

**Test.** `TestLookupIncludesTheWritesOfAnotherProcess`, and
`test/reproductions/wrong/open_client_misses_writes_of_its_profile.py`.

**Regression test.** `testOpenClientSeesWritesOfItsProfile` in `test/regressions`.
