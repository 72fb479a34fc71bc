# A delayed `transfer` does not fence a later `unprotect`

**Found by** the fix of [a related bug](timed_out_transfer_does_not_fence_unprotect.md) (a model), from reading, and then reproduced.

**How it showed.** `transfer` timed out in a stalled link to the leader of `access`, and then `unprotect` in one to the leader of
`durability`. The transfer applied, the new owner saw a copy without `delete_after`, and then the copy was released.

**Cause.** The transfer's first mark in `durability` preceded the `unprotect`, and its call had ended before the second.

**Fix.** From federation version 3 on, an `unprotect` or a prune commits a mark in `access` before its first proposal. That mark is
rejected if a transfer has applied since the command began, and it rejects a transfer that began earlier. A transfer that begins
later, or is repeated, marks `durability` first, which fences the release.

**Cost.** One more commit for each `unprotect` and `snapshot prune`. Not timed.

**Not changed.** A `user disable` or `user revoke-credentials` that times out may still leave no mark, and can be repeated.

**Tests.** `TestReleaseAndTransferFenceEachOtherInAccess`,
`test/reproductions/loss/delayed_transfer_does_not_fence_later_unprotect.py`.
