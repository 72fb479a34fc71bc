# An `unpublish` ended `fetch`, `verify` and `ls -r` with success

Found by an independent test, `unpublish_ends_fetch_and_verify_with_success.py`. Each exited 0 with a part of the collection.

**Cause.** As in [the mirror's case](unpublish_during_refresh_deletes_mirror.md).

**Fix.** The same check, which is in the core and so covers every client.

**Cost.** None beyond that.

**Test.** `TestListingFailsOnceItsCollectionHasBeenUnpublished`.
