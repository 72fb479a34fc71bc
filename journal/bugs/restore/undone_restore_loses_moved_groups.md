# The undoing of a restore loses groups that it has moved

**Found by** a review (a model).

**How it showed.** In tests of a store, not with real processes. A repair, drain or eviction in an unreleased history deletes its source, so
the earlier history must adopt the group at its target. That failed in two cases, and three such groups lose a stripe.

1. The earlier history's log has the source as up and confirmed until that reports or times out. The target then deleted the only copy as surplus.
2. The target is a site that the earlier history never admitted.

**Fix.** Before it deletes a fragment of an undone restore that the manifest places elsewhere, a store has the other store read its copy
(`CheckPlacedFragment`). From version 5, a restore records its backup's sites, and the source of a move to any other site stays until the
release. It yields if its own site gets a group of the stripe.

Keeping every source was rejected: an eviction would free no space for the repair that waits for it. Postponing drains and evictions would
not cover repairs.

**Cost.** One read of each such fragment. Kept sources count as preserved files, outside the pledge.

**Remainder.** A store of an earlier release cannot answer, and counts as having its copy. A source that has yielded is gone.

**Tests.** `TestGroupThatAnUndoneRestoreMovedIsKeptWhileItsSourceIsSilent`, `TestMoveToALaterSiteKeepsItsSourceUntilTheRelease`,
`TestStoreConfirmsOnlyAFragmentThatItReadsInTheSameHistory`, `TestRestoreRecordsTheSitesOfItsBackup`.
