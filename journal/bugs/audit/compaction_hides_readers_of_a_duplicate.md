# After a compaction, the audit of a duplicate omits the readers of its seed

**Found by** an independent test (a model).

**Trigger.** A member reads a project's file from its stripe. A duplicate is saved outside the project. `compact` then deletes the stripe.

**Got.** `audit COLLECTION:DUPLICATE` listed the member before the compaction, and nobody after it, with exit code 0.

**Cause.** The seed of a deleted stripe counted only for the paths that its project had held. So did any seed in an audit of over 262,144 versions.

**Fix.** It also counts for a path whose content has a copy outside that path, and in an audit of that size. Counting it for every path would name all
members as readers of each private file after any compaction.

**Limit.** A copy that is gone tells nothing, so the seed of a deleted stripe is omitted once either of the two duplicates has lost its copy.

**Test.** `TestAuditKeepsTheSeedOfADeletedStripeForADuplicateOutsideTheProject`.
