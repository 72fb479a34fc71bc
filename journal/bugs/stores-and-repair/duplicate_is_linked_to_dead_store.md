# A duplicate is linked to a stripe whose store has just failed

**Found by** a search for siblings of
[duplicate_is_linked_to_undetected_loss](duplicate_is_linked_to_undetected_loss.md) (a model).

**How it showed.** A store was killed while its core ran, and a `protect` of a duplicate exited 0 before the store was
marked down. After two site losses the file was unreadable.

**Cause.** A reuse asked the cores, but not the stores.

**Fix.** `waitForFailureDetector` also waits until each online store that holds a group has answered or is marked down.
The log then refuses the link. It does not wait for a store that this core's probes cannot reach, nor for over 20 s,
since only its own link can then be broken. A disk failure that the store has not reported yet needed
[a further check](duplicate_reuses_unreported_failed_disk.md).

**Cost.** One call to each store for each reuse, in parallel, and up to 20 s just after a store's failure.

**Test.** `TestSavedFilesSurviveTwoLossesBesidesAStoreThatFailedBeforeTheExit`, and
`test/reproductions/loss/duplicate_is_linked_to_dead_store.py`.
