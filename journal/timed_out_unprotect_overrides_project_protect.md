# An `unprotect` that timed out deletes a copy that a later `protect PROJECT:` reported as saved

**Found by:** an independent test of the order of commands and of membership changes (a model).

**Promise.** P30, P32, G3; docs/promises.md, "A repeated or late command never overrides one that succeeded later".

**Trigger.** A project's file is saved and pinned. The link between the owner's site and the `durability` leader stalls,
and `unprotect COLLECTION:a` exits 4. The site's core crashes. `protect PROJECT:` exits 0. The link recovers.

**Expected.** The copy stays, as it does after `protect COLLECTION:`.

**Got.** After the retention period `cat --source durable` exits 3, "no durable copy exists".

**Runs.** 2 of 2 at 3cb4691, federation version 3; 1 of 1 control passed.

**Cause.** The only ordered call of a project's protect was `ExtendRetention`, which is sent only for a copy that is
unpinned or has a shorter retention. Pinned copies and new uploads got no mark
([command-order.md](command-order.md)).

**Fix.** Before its linearizable listing, the agent calls `MarkProtectedPaths` for the requested part of each
collection. A release before that mark shows in the listing, and one after it is stale. Marking each listed file
would come too late for the listing, and would store a mark per file.

**Cost.** One commit per collection. A running `unprotect` of other files in that part of the collection starts
again, or exits 1 if it also changes cores. Only the owner's protect marks, so a project's member cannot hold up a
release.

**Test.** `TestCommandOrder` and `test/reproductions/loss/timed_out_unprotect_overrides_project_protect.py`.
