# An `unprotect` that timed out deletes a copy that a later `protect PROJECT:` reported as saved

**Found by:** an independent test of the order of commands and of membership changes (a model).

**Promise.** docs/promises.md, "A repeated or late command never overrides one that succeeded later".

**Trigger.** A project's file is saved and pinned. The link between the owner's site and the `durability` leader stalls,
and `unprotect COLLECTION:a` exits 4. The site's core crashes. `protect PROJECT:` exits 0. The link recovers.

**Expected.** The copy stays, as it does after `protect COLLECTION:`.

**Got.** After the retention period `cat --source durable` exits 3, "no durable copy exists".

**Runs.** 2 of 2 at 3cb4691, federation version 3; 1 of 1 control passed.

**Cause.** The only ordered call of a project's protect was `ExtendRetention`, which is sent only for a copy that is
unpinned or has a shorter retention. Pinned copies and new uploads got no mark
([command-order.md](../../decisions/command-order.md)).

**Fix.** The agent lists the project's files, passes them to `MarkProtectedPaths`, and only then makes the
linearizable listing that decides what to save. A release before the mark shows in that listing, and one after it is
stale. The first fix marked the whole collection instead. Periodic protects of a project would then have kept
restarting a long `unprotect` of other files.

**Cost.** A second listing, and one commit per MiB of paths. Only the owner's protect marks, so a project's member
cannot hold up a release.

**Test.** `TestCommandOrder` and `test/reproductions/loss/timed_out_unprotect_overrides_project_protect.py`.
