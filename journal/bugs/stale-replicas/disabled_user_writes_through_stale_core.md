# A disabled user or former owner still changes a collection, and retains its copies until 2200

**Found by** an independent test of the design (a model).

**Trigger.** ordinary fault. Cut the link between the user's site and the `access` leader. `user disable` (or
`transfer`) exits 0. 20 s later, the user deletes a file and runs `protect --retain-until 2200-01-01`.

**Expected.** nothing changes.

**Got.** the index loses the file and a snapshot commits. The owner's `unprotect` then exits 3: "retained until
2200-01-01". No command shortens a retention.

**Runs.** 2 of 2 with `user disable`, 1 of 1 with `--transfer`; 1 of 1 controls passed. Two earlier runs, with the
transferring profile itself, changed only the index.

**Cause.** The core authorized an agent's writes from its local `access` state, and confirmed only refusals. The
groups that apply those writes cannot check it. The write key came from the same state, so a cut-off core also kept
the key from before an expulsion.

**Fix.** `requirePublisher` begins with a linearizable read of `access`, except for calls that only prolong or end a
session. Each index batch follows a read that began after its arrival; the batches that arrive during one read share
the next, so the stream stays pipelined.

**Not built.** A bound of a few seconds on the staleness would cost no round trip, but no command undoes a retention
that was set within it.

**Cost.** One round trip to a majority per call of a protect, and in the latency of an index change. A write that
was authorized before the revocation can still commit after it.

**Test.** `TestStalledAccessGroupAuthorizesNoWriteAndFailsOver`, `TestStaleAccessAuthorizesNoBatch`, and
`test/reproductions/access/disabled_user_writes_through_stale_core.py`.
