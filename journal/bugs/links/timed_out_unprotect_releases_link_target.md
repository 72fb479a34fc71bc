# An `unprotect` that timed out deletes a link's target that a later `protect` saved

**Found by:** an independent test of the order of commands and of membership changes (a model).

**Promise.** docs/promises.md, "A repeated or late command never overrides one that succeeded later".

**Trigger.** `view/link` points to `../a`. The link between the owner's site and the `durability` leader stalls, and
`unprotect COLLECTION:a` exits 4. The site's core crashes. `protect COLLECTION:view` exits 0. The link recovers.

**Expected.** The copy of `a` stays. In the control the same protect cancels a release that was applied at once.

**Got.** After the retention period `cat COLLECTION:a --source durable` exits 3, "no durable copy exists".

**Runs.** 2 of 2 at 3cb4691, federation version 3; 1 of 1 control passed.

**Cause.** `OpenStage` marks only the requested path ([command-order.md](../../decisions/command-order.md)). The scan finds the
targets of links later.

**Fix.** The agent calls `MarkProtectedPaths` for each batch of link targets before it stages them.

**Cost.** One commit per batch of link targets.

**Test.** `TestCommandOrder` and `test/reproductions/loss/timed_out_unprotect_releases_link_target.py`.
