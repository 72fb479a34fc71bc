# The audit lists fetches of files that were not served

**Found by** an independent test (a model): `audit_lists_fetch_of_file_that_was_never_shared.py`,
`audit_lists_fetch_of_withdrawn_collection.py` and `audit_lists_refused_read_of_withdrawn_file.py`.

**How it showed.** `audit` named a member as having fetched a private file that was only in the member's `--files-from`, a collection that had left the
project before the grant, and a withdrawn file whose read was refused.

**Cause.** The record had the request's paths, and every collection that the project had ever drawn on, whatever the answer was.

**Fix.** A requested path is recorded before the first page that serves an entry within it. Refused entries and parent directories do not count.
Filtering at the query was rejected: it knows only the history, and would have hidden real reads wherever that is incomplete. So records of earlier releases stay as they are.

**Cost.** Each page of 1,024 entries that reaches a new collection or listed path has its own record, with a sync and a round trip to the nearest site.

**Test.** `TestFetchRecordsOnlyTheSelectedPathsThatItServes`, `TestFetchRecordsEachCollectionThatItServesOnAnyPage`, `TestRefusedReadOfAWithdrawnFileIsNoFetch`.

**A defect of the fix.** The race detector found that a page without a record advanced the request while the prediction still read it. The prediction now has a copy.
