# A refused narrowing leaves its rule, or has moved data

**Found by** a review of the code and an independent test (models).

**Trigger.** `protect --region` exits 6, but its pending rule binds later protects. For an unpublished collection it exits
3 after it has rewritten the data.

**Cause.** A failed cancellation was only logged. Only the scan, which follows the move, noticed an unpublished
collection.

**Fix.** A failed cancellation makes the command unavailable, so the client repeats it or exits 4. The collection is
checked first.

**Test.** `TestRefusalIsFinalOnlyOnceItsRuleIsCancelled` and `TestRegions//an_unpublished_collection_is_not_narrowed`.
