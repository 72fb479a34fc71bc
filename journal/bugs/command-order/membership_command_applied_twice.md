# A retried `user add` is applied again later, and revives a revoked token

**Found by** an independent test of the core (a model).

**Trigger.** ordinary fault. The link between a site and the `access` leader stalls for 10 s. `user add NAME
--existing` starts within its first second, fails over and exits 0. `user revoke-credentials NAME` exits 0. The link
recovers.

**Expected.** the token stays invalid.

**Got.** `login` with it exits 0, and that profile lists the user's collection.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Cause.** No membership command had a request ID. The requests are logged verbatim, so they cannot get a field
while cbb6760 runs beside this release.

**Fix.** The ID travels as a header, and the core derives the proposal's request ID from it. That needs no new
federation version. [command-order.md](../../decisions/command-order.md) has the mechanism, the rejected options and the cost.

**Test.** `TestRetryAfterALostReplyDoesNotUndoTheOppositeCommand`, and
`test/reproductions/access/membership_command_applied_twice.py`.
