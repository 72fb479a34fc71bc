# A duplicate was saved while durable writes were refused

**Found by.** An independent test of recorded histories (a model).

**Symptom.** With four of five cores up, `protect PROJECT:` of a file with known content exited 0. After two site losses
it was unreadable.

**Cause.** Only the commits of stripes and snapshots checked that the metadata and the key would survive two more
losses. `LinkCopies` and `ExtendRetention` save files too. The commit of a snapshot skipped the check if the core's
replica had not yet applied the entries that another core had staged.

**Fix.** Both calls wait for the same check, and `ExtendRetention` also for a majority's agreement on the result. The
commit of a snapshot confirms its replica first.

**Cost.** These protects exit 4 while durable writes are refused. The commit of a snapshot takes one more round trip.

**Test.** `TestSavesWithoutUploadRequireLossTolerance`, `TestLaggingCoreDoesNotTakeAStageForEmpty`.
