# An unpublish failed the publish of another collection

**Found by.** An independent test of the core (a model).

**How it showed.** After `unpublish scratch` during a `project update` that scanned it, `publish` of another collection of
the same agent exited with code 3 and `collection "scratch" is unpublished` (P156, P159).

**Cause.** The scan sent a refused batch in each of its three attempts. Each ended the epoch that all collections of an
agent share, which used up the attempts of the other commands.

**Fix.** Once the next epoch has shown the unpublish, the agent sends no batch for that collection. If an agent refuses a
scan, the core reads the collection again, and treats one that is now unpublished or transferred as if it had been so
before the request.

**Cost.** One linearizable read for each refused scan.

**Test.** `TestScanOfAnUnpublishedCollectionKeepsTheNextEpoch`, and the script
`unpublish_fails_publish_of_other_collection`, which also checks the `project update`.

**Regression test.** `testUnpublishDoesNotFailOtherPublish` in `test/regressions`.
