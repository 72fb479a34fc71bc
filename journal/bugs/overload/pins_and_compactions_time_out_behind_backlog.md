# Pins, lookups and compactions time out behind a backlog of commits

**Found by** a reading of the code (a model).

**Symptom.** `ExtendRetention`, `PlanBlobs`, `AbortStripe` and a compaction's plan, reservation and switch failed after 45 s, although the core was applying the entries of other jobs.

**Cause.** They used `CallCore`, unlike the reservations and commits of a protect.

**Fix.** They use `CallBehindBacklog`.

**Cost.** Each can wait 5 minutes while the log advances.

**Test.** `TestCommitOutlastsItsTimeoutOnlyBehindAnAdvancingLog` covers the wait. No test puts these callers behind a backlog.
