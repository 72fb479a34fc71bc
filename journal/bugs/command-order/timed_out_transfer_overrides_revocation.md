# A `transfer` that timed out makes a revoked user the owner

**Found by** an independent test of the core (a model).

**How it showed.** `transfer PROJECT USER` timed out in a stalled link, and `revoke PROJECT USER` exited 0. The link
recovered, and USER owned the project.

**Cause.** A transfer conflicted only with other transfers.

**Fix.** It also checks the mark of the new owner's grant.

**Cost.** None beyond a repetition after a concurrent grant.

**Tests.** `TestCommandOrder`, `test/reproductions/access/timed_out_transfer_overrides_revocation.py`.
