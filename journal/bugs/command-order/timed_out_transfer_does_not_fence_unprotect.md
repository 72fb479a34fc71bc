# A `transfer` that times out leaves no mark against a late `unprotect`

**Found by** a review of [an earlier fix](timed_out_unprotect_deletes_transferred_copies.md) (a model), and then reproduced.

**How it showed.** `unprotect` timed out in a stalled link. `transfer` took effect just as it timed out too. The new owner
saw a copy without `delete_after`, the link recovered, and the copy was released.

**Cause.** The mark in `durability` followed the commit in `access`, so a call that ended in between left none. A former
owner cannot repeat the command.

**Fix.** The owner's transfer of a collection also commits the mark first. The core checks the ownership before that, so
that nobody else can delay the owner's releases.

**Not changed.** `user disable` and `user revoke-credentials` still mark afterwards, because they must take effect without
a leader of `durability`. They exit 0 only with the mark, and can be repeated.

**Also examined.** An `unpublish` that timed out can apply after a later `protect` (3 of 3 runs). The snapshot stayed
readable each time, and `publish` is the command that opposes it. A mark would let a nightly protect cancel a withdrawal.

**Cost.** One more read and commit for each transfer of a collection, which takes no effect without a leader of `durability`.
An `unprotect` that begins during a transfer, and stalls, needed [another fix](delayed_transfer_does_not_fence_later_unprotect.md).

**Tests.** `TestCommandOrder`, `test/reproductions/loss/timed_out_transfer_does_not_fence_unprotect.py`.
