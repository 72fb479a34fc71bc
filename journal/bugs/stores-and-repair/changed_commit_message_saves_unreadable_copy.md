# A commit message that changes in the agent's memory saves an unreadable copy

**Found by** a review of the code (a model).

**How it showed.** By reading: the items of a stripe were trusted between the verification of their records and the commit.

**Cause.** Only fragments, capsules and salts were checked.

**Fix.** The agent sums the items before it verifies their records. It and the core compare that sum with the request.

**Cost.** Three passes of xxHash over the items.

**Not covered.** A change while the stripe is planned, in a field that no verification reads, and the items of a compaction.

**Tests.** `TestStripeWithAChangedItemIsNotCommitted`.
