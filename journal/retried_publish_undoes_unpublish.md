# A retried `publish` is applied again after `unpublish`, and members read the files again

**Found by** an independent test of the core (a model).

**Trigger.** ordinary fault. The link between the owner's site and the `access` leader stalls for 13 s. `publish`
starts at once; it and then `unpublish` fail over and exit 0. The link recovers. The agent restarts.

**Expected.** the collection stays unpublished, and a member's `cat` exits 5, as without the stall.

**Got.** `audit` shows a `publish` after the `unpublish`. After the agent's restart, a project member reads the
original.

**Runs.** 4 of 4; 2 of 2 controls passed.

**Probable cause.** internal/server/core/catalog/publishing.go:37 passes no request ID to `proposeSharing`, and
`registerCollection` clears `Unpublished` unconditionally. Inferred; `audit` confirms the second application.

**Same mistake elsewhere.** the same entry could restore an earlier `--region` or `--exclude` (not run);
membership_command_applied_twice; retried_unprotect_deletes_restored_copy.

**Status: open.** No fix has been tried yet. Suggested: add a request ID to `RegisterCollectionRequest`, or the
incarnation that the agent read.

**Test.** `test/reproductions/access/retried_publish_undoes_unpublish.py`, an expected failure.
