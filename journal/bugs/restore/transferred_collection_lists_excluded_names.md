# After a restore, a transferred collection lists names that were excluded

**Found by** a review of the suspension (a model).

**Symptom.** An owner excluded a file after the backup, and transferred the collection. The restore repeated the transfer, and the new owner listed that file.

**Cause.** Only the former agent knows the exclusion, and it may no longer write the index.

**Fix.** Under version 5, the registry's record of a transfer has the log index of the last registration, if the collection has exclusions. A restore
whose state lacks that entry unpublishes the collection, as it does for a lost move. A digest of the patterns was not built: every member could confirm a
guess with it. [The other rules](../../decisions/suspension.md#limits) were rejected earlier.

**Cost.** Such a collection serves only its snapshots until the new owner runs `publish --move` with the exclusions, or returns it to the former one. That
includes one with exclusions of which only the region had changed. The transfer of a collection with exclusions reads its history.

**Open.** A transfer under version 4 has no such record.

**Test.** `TestNewOwnerListsNoNameThatWasExcludedSinceTheBackup`, whose earlier form asserted the failure. It also keeps a collection whose exclusions had not changed.
