# An `unprotect` that timed out is applied after `--undo`, and the copy is deleted

**Found by** an independent test of the design (a model).

**Trigger.** rare fault. The link to the `durability` leader stalls for about 4 s. `unprotect --timeout 3s` exits 4.
The site's core crashes. `unprotect --undo` exits 0 through another core. The link recovers.

**Expected.** the copy stays, as a `revoke` fences a grant in flight.

**Got.** the copy is released afterwards, and deleted after the retention period: `cat` exits 3, "no durable copy
exists".

**Runs.** 3 of 3, each at the first attempt; 1 of 1 controls passed.

**Cause.** The log accepted a proposal of any age, and an undo that found nothing released left no trace.

**Fix.** The undo marks its subtree even if it changes nothing, and the release is rejected because its read index
precedes that mark. A late `snapshot prune` is rejected after a later snapshot in the same way.
[command-order.md](../../decisions/command-order.md) has the mechanism, the rejected options and the cost.

**Test.** `TestLateCallOfEveryOrderedMethodIsRejected`, `TestCommandOrder`, and
`test/reproductions/loss/timed_out_unprotect_overrides_undo.py`.
