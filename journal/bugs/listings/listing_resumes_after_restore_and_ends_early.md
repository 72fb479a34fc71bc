# A listing resumed after a restore, and ended early

Found by an independent test, `listing_resumes_after_restore_and_ends_early.py`. `find` exited 0 with a prefix of the files.

**Cause.** It resumed after its last path in an index that lacked the rest.

**Fix.** A collection's listing pins a log index of `access`, and fails with exit code 5 in another history. A project's version
has no new field, since released clients compare it whole.

**Cost.** None.

**Test.** `TestListingDoesNotResumeInAnotherHistory`.
