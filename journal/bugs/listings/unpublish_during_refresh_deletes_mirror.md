# An `unpublish` during a refresh deleted the rest of the mirror

Found by an independent test, `unpublish_during_refresh_deletes_mirror.py`. The refresh deleted every file that it had not been
sent yet, and exited 0.

**Cause.** A later page read the emptied index as the regular end, and a listing pinned nothing of a collection.

**Fix.** A listing pins the collection's ID and incarnation, and checks the shard's incarnation before and after each page.

**Cost.** Two point reads a page.

**Test.** `TestListingFailsOnceItsCollectionHasBeenUnpublished`.
