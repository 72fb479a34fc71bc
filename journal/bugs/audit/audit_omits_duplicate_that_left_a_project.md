# The audit of a project's path omits key reads once that path has left

**Found by** a review of the audit's filter (a model).

**How it showed.** A member read a seed that opens a file and its duplicate. After the duplicate's removal, `audit PROJECT:DUPLICATE` exited 0 without that read.

**Cause.** A seed is matched with a path by its hash, and the hashes came from the project's current listing.

**Fix.** For paths that the history has removed or updated, the hashes come from their collection. Only its owner may list that, so another manager gets, in
doubt, each key read of the project that may concern the path, without file names.

**Still open.** [The seed of a deleted stripe](compaction_hides_readers_of_a_duplicate.md) is omitted for a duplicate or a former name that has lost its copy. Nothing then
relates the stripe to that hash. The remedy is to store a stripe's hashes when it is deleted, which is a rule of the state machine, or with each read, which is up to 8,192 hashes a seed. Neither was built.

**Tests.** `TestAuditOfAProjectFollowsASeedToADuplicateThatHasLeft`, and the expected failure
`TestAuditKeepsTheSeedOfADeletedStripeForADuplicateWhoseOriginalHasNoCopy`.
