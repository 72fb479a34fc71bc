# A batch from before `unpublish` entered the next index

**Found by.** An independent test of the agent (a model).

**How it showed.** A change waited behind other batches during `unpublish` and `publish --exclude private/`. The
excluded file stayed in the index, and a grantee read it.

**Cause.** Batches had no incarnation, so the core gave the old batch the new one.

**Fix.** The core refuses a batch of another incarnation. `publish` also waits for the queued batches before it
registers, for cores of cbb6760.

**Cost.** `publish` registers only after the agent's earlier batches have committed.

**Test.** `TestScanAfterARegistrationWithoutResponseFillsTheIndex` shows the refusal; the script shows the queued batch.
