# A transferred collection cannot be published or compacted

**Found by** a review of the manual's limits (a model).

**How it showed.** After `transfer`, the new owner's `publish` exited 1 and `compact` exited 3, so the fragments of a
released file remained in a shared stripe.

**Cause.** The collection stays bound to the agent of its previous owner, and only that agent scans and compacts it.

**Status: open.** A fix needs a new command that binds a collection to another agent and directory. It was not tried.

**Test.** `test/reproductions/hang/transferred_collection_cannot_be_compacted.py`, an expected failure.
