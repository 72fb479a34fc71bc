# A disabled user or former owner still changes a collection, and retains its copies until 2200

**Found by** an independent test of the design (a model).

**Trigger.** ordinary fault. Cut the link between the user's site and the `access` leader. `user disable` (or
`transfer`) exits 0. 20 s later, the user deletes a file and runs `protect --retain-until 2200-01-01`.

**Expected.** nothing changes.

**Got.** the index loses the file and a snapshot commits. The owner's `unprotect` then exits 3: "retained until
2200-01-01". No command shortens a retention.

**Runs.** 2 of 2 with `user disable`, 1 of 1 with `--transfer`; 1 of 1 controls passed. Two earlier runs, with the
transferring profile itself, changed only the index.

**Probable cause.** internal/server/core/durabilityservice/writer.go:32,44 and catalog/pipeline.go:113 authorize
from local `access` state of any age, and confirm only refusals. `Apply` of those groups cannot check it. Inferred
from the code, which predicted the result.

**Same mistake elsewhere.** `ExtendRetention`, `LinkCopies`, `CommitStripe` and `getWriteKey` (not run). `user
revoke-credentials` held, because peers supply the directory.

**Status: open.** No fix has been tried yet. Suggested: confirm `access` in `OpenStage`, `CommitSnapshot` and
`ExtendRetention`; elsewhere return unavailable once it is stale for a few seconds.

**Test.** `test/reproductions/access/disabled_user_writes_through_stale_core.py`, an expected failure.
