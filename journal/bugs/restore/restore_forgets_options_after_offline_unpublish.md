# A restore dropped the options of a collection that was unpublished while its agent was down

**Found by** an independent test of recent fixes (a model).

**How it showed.** An exclusion and a region were set after the backup. The agent stopped, the collection was unpublished, and the backup
was restored without a replica. The next `publish` served the excluded file, and saved in the wide region.

**Cause.** The restore repeats the unpublication, which raises the incarnation. The agent took that for later options.

**Fix.** If the restored collection is unpublished and its last registration is not later than the agent's record, the agent applies the
unpublication to that record before it merges them.

**Test.** `TestOptionsOutliveAnUnpublicationThatTheAgentMissed`.
