# The audit of a project's path omits key reads once that path has left

**Found by** a review of the audit's filter (a model).

**How it showed.** A member read a seed that opens a file and its duplicate. After the duplicate's removal, `audit PROJECT:DUPLICATE` exited 0 without that read.

**Cause.** A seed is matched with a path by its hash, and the hashes came from the project's current listing.

**Fix.** For paths that the history has removed or updated, the hashes come from their collection. Only its owner may list that, so another manager gets, in
doubt, each key read of the project that may concern the path, without file names.

**Second fix.** [The seed of a deleted stripe](compaction_hides_readers_of_a_duplicate.md) was omitted for a duplicate if either path had no copy. At the first such seed, the audit of a
collection's path now scans the current and saved versions for the same content, and keeps the seed if it finds any. That costs one listing of the collection.

**Third fix.** After a rename whose former name was released, the new name lost those reads. From version 5, a blob that loses one of several copies keeps a flag (`had_duplicate`), which the audit takes
for a further copy. It costs 3 bytes and ends with the blob. A renamed file that was always private is then reported in doubt, as it was while its former name had a copy.
`TestAuditKeepsTheSeedOfADeletedStripeOnceAFormerNameIsReleased` was seen to fail without the flag.

**Still open.** The seed is omitted if the audited path has that content neither in the index nor in a copy, or if the other path has lost it without both having had a copy. Nothing then
relates the stripe to that hash, and a file that was always private has the same state. The remedy is to store a stripe's hashes when it is deleted, which is a rule of the state machine and never frees them, or with each read,
which is up to 8,192 hashes a seed. Neither was built.

**Tests.** `TestAuditOfAProjectFollowsASeedToADuplicateThatHasLeft`, `TestAuditKeepsTheSeedOfADeletedStripeForADuplicateWhoseOriginalHasNoCopy`, and the expected failure
`TestAuditKeepsTheSeedOfADeletedStripeForADuplicateWhoseOriginalIsGone`.
