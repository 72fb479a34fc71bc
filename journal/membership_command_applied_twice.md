# A retried `user add` is applied again later, and revives a revoked token

**Found by** an independent test of the core (a model).

**Trigger.** ordinary fault. The link between a site and the `access` leader stalls for 10 s. `user add NAME
--existing` starts within its first second, fails over and exits 0. `user revoke-credentials NAME` exits 0. The link
recovers.

**Expected.** the token stays invalid.

**Got.** `login` with it exits 0, and that profile lists the user's collection.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** internal/server/core/federation/service.go:44 proposes every membership command without
`RequestID`. The abandoned proposal arrives after the revocation has deleted the token record, which was the only
guard in `addUser`. Inferred from the code.

**Same mistake elsewhere.** `unprotect` (retried_unprotect_deletes_restored_copy). Not run: `site leave`, `resume`,
`away`, `set`, `invite`, `user disable`, `revoke-credentials`, `ChangeDisk`, and `RegisterCollection`
(catalog/publishing.go:37), which could undo an `unpublish`.

**Status: open.** No fix has been tried yet. Suggested: send one request ID per call, keep it across failovers, and
pass it to `Propose`.

**Test.** `test/reproductions/access/membership_command_applied_twice.py`, an expected failure.
