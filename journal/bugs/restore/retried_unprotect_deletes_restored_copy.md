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

**Cause.** The first core's proposal stayed in the stalled link, and nothing in the log tied it to the attempt that
succeeded or to the undo.

**Fix.** Both attempts carry one command ID. The log rejects a release once an undo or protect of an overlapping
path has followed the command's first batch. [command-order.md](../../decisions/command-order.md) has the mechanism, the rejected
options and the cost.

**Test.** `TestLateCallOfEveryOrderedMethodIsRejected`, `TestRetryAfterALostReplyDoesNotUndoTheOppositeCommand`, and
`test/reproductions/loss/retried_unprotect_deletes_restored_copy.py`.
