# An `unprotect` that timed out deletes the next owner's copies

**Found by** an independent test of the core (a model).

**How it showed.** `unprotect` timed out in a stalled link, and `transfer` or `user disable` exited 0. The link
recovered, and the copies were released and then deleted.

**Cause.** Only the proposer checks the owner. The right ends in `access`, which left no mark in `durability`.

**Fix.** `transfer`, `user disable` and `user revoke-credentials` also commit a mark in `durability` before they return.
Every batch of a release, and a prune, checks it. A former owner's late `protect` is not fenced; it can only keep data.

**Cost.** One more commit for those commands, which now also need a `durability` leader to exit 0.

**Tests.** `TestCommandOrder`, `test/reproductions/loss/timed_out_unprotect_deletes_transferred_copies.py`.
