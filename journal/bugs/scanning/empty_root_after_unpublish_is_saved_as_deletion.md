# An empty root after an unpublish is saved as a deletion of everything

**Found by** an independent test (a model).

**How it showed.** `publish` and `protect` exited 0, and the last snapshot was complete and empty.

**Cause.** The guard compared the root with the index, which `unpublish` had emptied.

**Fix.** While a republished collection has nothing in its index, an empty root is refused if the last snapshot has a file that is not
archived. That holds for another root too. The core answers, so a lost stat cache does not matter. A root with only `lost+found` or
always excluded entries counts as empty.

**Cost.** Two listings, only for such a root.

**Tests.** `TestEmptyRootAfterAnUnpublishNeedsConfirmation`, `TestRootWithOnlyUnindexedEntriesIsEmpty`. Script:
`empty_root_after_unpublish_is_saved_as_deletion.py`.
