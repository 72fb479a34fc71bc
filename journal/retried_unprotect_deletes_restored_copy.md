# A retried `unprotect` is applied again after `--undo`, and the copy is deleted

**Found by** an independent test of the core (a model).

**Trigger.** rare fault. The link between the owner's site and the `durability` leader stalls for 11 s. `unprotect`
starts at once, fails over and exits 0. The site's core is paused, and `unprotect --undo` exits 0 through another.
The link recovers.

**Expected.** the copy stays.

**Got.** it is released again and deleted after the retention period: 0 stripes, `fetch` exits 3. `status` shows the
pending deletion, but `audit` ends with `undo-unprotect`.

**Runs.** 3 of 4 (3 of 5 attempts; the final script makes up to three, and showed it 2 of 2); 1 of 1 controls
passed.

**Probable cause.** internal/server/core/durabilityservice/retention.go:216 proposes without a request ID, and
`orderCopyUpdate` does not fence a first batch. Inferred; `status` confirms the second release.

**Same mistake elsewhere.** membership_command_applied_twice, retried_publish_undoes_unpublish.

**Status: open.** No fix has been tried yet. Suggested: reject a release that was planned before a later undo or
protect, or give each batch a request ID that is stable across failovers, as `PruneSnapshots` has.

**Test.** `test/reproductions/loss/retried_unprotect_deletes_restored_copy.py`, an expected failure.
