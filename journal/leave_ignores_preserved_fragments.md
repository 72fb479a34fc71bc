# After `core restore`, `site leave` permits erasing preserved fragments without any approval

**Found by** an independent test of the design (a model).

**Trigger.** plain use after a restore. A file is saved after the backup that `core restore` uses. Before any
`stripe approve-release`, a site with one of its groups runs `site leave`.

**Expected.** it waits for the release, since it "exits 0 only when the site holds no fragment".

**Got.** exit code 0, "its nodes can be stopped and its disks erased". Its three preserved fragments are still
there, and were copied nowhere. A later backup needs them.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/server/core/durabilityservice/controller.go:171 tests only `UsedBytes`, which excludes
preserved fragments. Inferred from the code, which predicted the result.

**Same mistake elsewhere.** `disk remove` (internal/state/durability/sites.go:127) and `site expel` (neither run).

**Status: open.** No fix has been tried yet. Suggested: while a restore is not released, block the leave of a site
that preserves fragments, as `addPreservingSites` does for narrowing, and name the cause.

**Test.** `test/reproductions/loss/leave_ignores_preserved_fragments.py`, an expected failure.
