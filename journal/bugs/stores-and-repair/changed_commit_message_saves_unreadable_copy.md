# A commit message that changes in the agent's memory saves an unreadable copy

**Found by** a review of the code (a model).

**How it showed.** By reading: the items of a stripe were trusted between the verification of their records and the commit.

**Cause.** Only fragments, capsules and salts were checked.

**Fix.** The agent sums the items before it verifies their records. It and the core compare that sum with the request.

**Cost.** Three passes of xxHash over the items.

**Not covered.** A change while the stripe is planned, in a field that no verification reads.

**Compactions**, fixed later. Nothing opens a moved record, so before the commit the agent derives the items and pieces from the plan again, and compares the plan with its
checksum from before the first read. The request has the items' checksum too, which omits the runs of moved records. That costs two encodings and a copy of each item.

**Tests.** `TestStripeWithAChangedItemIsNotCommitted`, `TestCompactionDetectsAChangedItem`.
